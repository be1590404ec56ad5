"""What a member's timeline loses when the member becomes a resident."""
from lib.federation import in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.joins import Reader
from lib.marks import Liars, put_off_redactions
from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


def spread(room, event):
    for resident in room.residents:
        resident.post([canonical(event)])
    require_alike(room.residents, room.id, event_id(event))
    return event_id(event)


@set_up()
def hide_a_message(room, member):
    """While the room's owner is cut off, a moderator's ban hides a message on a member, and a reader passes it. Returns both."""
    moderator, user = Hostile(), Hostile()
    joins = {it: it.become_member(room.admin, room.id)[0] for it in (moderator, user)}
    levels = room.set_levels(users={moderator.user: 100})
    room.settle()
    room.let_in(member)
    require_alike(room.residents, room.id, fork := room.admin.say(room.id))
    reader = Reader(member, room.id)
    room.links.cut_off(room.residents.pop(0))
    room.await_shown(member, message := spread(room, user.message(room.id, [fork], [levels, joins[user]], "hello")))
    auth = [levels, joins[moderator]]
    ban = spread(room, moderator.event(room.id, "m.room.member", {"membership": "ban"}, [fork], [*auth, joins[user]], state_key=user.user))
    room.await_shown(member, spread(room, moderator.message(room.id, [ban, message], auth, "merge")))
    require(within(20, lambda: not shows(room, member, message)), "the ban does not hide the message")
    require(message not in reader.read() and not reader.was_limited, "the reader does not pass the hidden message")
    return message, reader


def shows(room, server, event):
    return event in [it["event_id"] for it in server.ok("the timeline", in_room(room.id, "timeline?limit=50")).json["events"]]


@must_hold
def handover_tells_of_a_ban_that_has_lost_meanwhile():
    """A ban hides a message on a member, and a reader passes it. The ban loses while the member has no feed, and it becomes a resident
    without one. The reader must get the message or `limited`. In the control it becomes a resident before the ban loses."""
    room, is_fed = Room(), True
    member = room.newcomer()
    for resident in room.residents:
        Front(room.links, member, resident).meddle = lambda endpoint, *_: (503, b"") if endpoint == "updates" and not is_fed else None
    message, reader = hide_a_message(room, member)
    with set_up():
        if CONTROL:
            member.settle_in(room.id, room.others, 60)
        is_fed = False
        room.links.cut_off(member)
        demotion = room.set_levels(users={})
        require_alike([room.admin, *room.residents], room.id, demotion, 60)
        require_alike([room.admin, *room.residents], room.id, room.others[0].say(room.id))
        room.links.heal()
        member.settle_in(room.id, room.others, 60)
        require(within(40, lambda: shows(room, member, message)), "the message stays hidden although the ban has lost")
        room.await_shown(member, room.admin.say(room.id))
    require(message in reader.read() or reader.was_limited, "the reader gets neither the message nor `limited`")


@must_hold
def late_redaction_comes_once_after_a_handover():
    """A redaction waits for its witnesses to judge it, and comes late. The member then becomes a resident. A reader that was behind must get
    it once, and so must one that had passed it while it was hidden. In the control the witnesses answer at once."""
    room, is_busy = Room(), False
    with set_up():
        room.set_levels(users={room.witnesses[1].user: 50}), room.settle()
        member = room.newcomer()
        liars = Liars(room, member, lambda _, *said: is_busy and put_off_redactions(*said))
        room.let_in(member)
        room.await_shown(member, target := room.others[0].say(room.id))
        behind, between, ahead = (Reader(member, room.id) for _ in range(3))
        is_busy = not CONTROL
        require_alike(room.residents, room.id, redaction := room.witnesses[1].send(room.id, "m.room.redaction", {"redacts": target}))
        room.await_shown(member, room.admin.say(room.id))
        between.read()
        liars.require_lies()
        is_busy = False
        require(within(40, lambda: redaction in ahead.read()), "the redaction never comes")
        member.settle_in(room.id, room.others)
        require(within(20, lambda: not room.standing(member)), "the room does not take over")
    for reader in behind, between, ahead:
        count = reader.read().count(redaction)
        require(count == 1 or reader.was_limited, f"the redaction comes {count} times, without `limited`")


run([handover_tells_of_a_ban_that_has_lost_meanwhile, late_redaction_comes_once_after_a_handover])
