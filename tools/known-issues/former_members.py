"""What a server gives once it has stopped being a member of a room."""
from lib.clients import Person, become_member, homeserver
from lib.federation import API, BUSY, escape, in_room, patiently, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.joins import Reader, files_with
from lib.members import Front, Room
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)


def become_resident(member, room, contacts):
    member.settle_in(room.id, contacts)
    require(within(60, lambda: (it := member.state(room.id)).status == 200 and "member" not in it.json), "the member does not hand over")


@must_hold
def new_resident_s_timeline_says_limited_where_its_member_s_did():
    """A ban hides a message that a member has shown, and then loses to a demotion. A reader from in between is owed `limited`, and
    reads on only when the member has become a resident. In the control it stays a member."""
    room, moderator, troll = Room(), Hostile(), Hostile()

    def spread(event):
        for resident in room.residents:
            resident.post([canonical(event)])
        room.await_shown(member, event_id(event))
        return event_id(event)

    def is_shown(event):
        return event in [it["event_id"] for it in member.call(in_room(room.id, "timeline?limit=50")).json.get("events", ())]
    with set_up():
        joins = {it: it.become_member(room.admin, room.id)[0] for it in (moderator, troll)}
        levels = room.set_levels(users={moderator.user: 100})
        room.settle()
        member = room.let_in()
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        room.links.cut_off(room.residents.pop(0))
        message = spread(troll.message(room.id, [fork], [levels, joins[troll]], "hello"))
        ban = spread(moderator.event(room.id, "m.room.member", {"membership": "ban"}, [fork], [levels, *joins.values()], state_key=troll.user))
        spread(moderator.message(room.id, [message, ban], [levels, joins[moderator]], "merge"))
        require(within(30, lambda: not is_shown(message)), "the ban hides nothing")
        reader = Reader(member, room.id)
        room.set_levels(users={})
        room.links.heal()
        require(within(60, lambda: is_shown(message)), "the message stays hidden")
        CONTROL or become_resident(member, room, room.others)
    eventually(20, lambda: (reader.read(), require(reader.was_limited, "the reader is not told `limited`")))
    require("m.room.create" not in [it["event"]["type"] for it in reader.items], "the reader gets the create event")


@must_hold
def new_resident_s_pages_repeat_nothing_unannounced():
    """The residents hold two branches in different orders. A reader pages back on a member, and goes on once that is a resident.
    From no token may it get an event again without `limited`. In the control it stays a member."""
    room, other = Room(), Hostile()

    def page(token, limit):
        return patiently(20, lambda: member.call(in_room(room.id, f"messages?limit={limit}" + f"&from={token}" * bool(token)))).json
    with set_up():
        _, auth = other.become_member(room.admin, room.id)
        member = room.let_in()
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        branches = [canonical(other.message(room.id, [fork], auth, str(number))) for number in range(4)]
        room.links.separate(room.others, room.witnesses)
        room.others[0].post(branches), room.admin.post(branches[::-1])
        room.links.heal()
        room.await_shown(member, room.admin.say(room.id), 60)
        room.await_calm(member, 60)
        token, given, places = None, [], []
        for _ in range(5):
            token, given = (answer := page(token, 1))["next"], given + [it["event_id"] for it in answer["events"]]
            places.append((token, set(given)))
        CONTROL or become_resident(member, room, room.witnesses[:1])
    for token, given in places:
        answer = page(token, 10)
        again = given & {it["event_id"] for it in answer["events"]}
        require(answer["limited"] or not again, f"{len(again)} events come again")


@must_hold
def new_resident_keeps_no_words_that_it_had_as_a_member():
    """A member's message is delivered to nobody before its server has become a resident, and is redacted later. In the control it is delivered."""
    room = Room()
    with set_up():
        member = room.newcomer()
        fronts = [Front(room.links, member, it) for it in room.residents]
        room.let_in(member)
        for front in fronts * (not CONTROL):
            front.meddle = lambda endpoint, *_: (503, b"") if endpoint == "deliver" else None
        send = lambda: member.call(in_room(room.id, "send"), {"sender": member.user, "type": "m.room.message", "content": {"body": "regrettable words"}, "txn_id": "1"}, 60)
        send()
        become_resident(member, room, room.others)
        require((reply := patiently(30, send)).status == 200, f"the retry gets {reply}")
        require_alike([room.admin], room.id, reply.json["event_id"], 30)
        room.await_shown(member, room.admin.send(room.id, "m.room.redaction", {"redacts": reply.json["event_id"]}))
    eventually(30, lambda: require(not (files := files_with(member, "regrettable words")), f"the words are in {files}"))


@must_hold
def member_denies_no_event_that_was_posted_to_it():
    """An event whose parent nobody has is posted to a member that is fetching the room. It must not get 404.
    In the control it is posted to the residents, with a parent that they have."""
    room, other = Room(), Hostile()
    with set_up():
        join, auth = other.become_member(room.admin, room.id)
        member = room.newcomer()
        for resident in room.residents:
            Front(room.links, member, resident).meddle = lambda endpoint, *_: (503, b"") if endpoint in ("heads", "log", "packed") else None
        Background(room.let_in(member).join, room.id, room.others, "resident")
        require(within(30, lambda: any(it["room_id"] == room.id for it in member.call(f"{API}/status").json["rooms"])), "it does not begin to fetch the room")
        event = other.message(room.id, [join if CONTROL else event_id(other.message(room.id, [join], auth, "lost"))], auth)
        require((room.admin if CONTROL else member).post([canonical(event)]), "the event is not saved")
        CONTROL and room.await_shown(member, event_id(event))
    for path in "events/", "state/", "entry?type=m.room.create&at=":
        require((reply := member.call(in_room(room.id, path + escape(event_id(event))), timeout=60)).status != 404, f"{path} gets {reply}")


@must_hold
def leave_that_loses_to_a_kick_ends_a_member_s_waiting():
    """A member's only user leaves, and is kicked beyond a partition. After the heal the state at its leave is no longer its server's to
    read. Its client must get an answer, and no retry hint for ever. In the control nobody kicks it."""
    room = Room()
    member = homeserver("M", witnesses=room.witnesses, links=room.links)
    with set_up():
        member.flags.append(f"--notary={room.admin.name}")
        mia = Person(member.start(), "mia")
        member.user = mia.id
        become_member(member, room.id, room.others[0])
        room.settle()
        room.await_calm(member)
        room.links.cut_off(room.admin)
        CONTROL or room.admin.set_membership(room.id, mia.id, "leave")
        mia.ask_in(room.id, "POST", "leave", {})
        require(within(60, lambda: member.call(in_room(room.id, "join")).json.get("withdrawn")), "the membership does not end")
        room.links.heal()
        require_alike(room.residents, room.id, room.admin.say(room.id), 60)

    def check():
        require((reply := mia.ask_in(room.id, "GET", "state")).status not in BUSY, f"the state gets {reply}")
        require((reply := mia.ask("GET", "joined_rooms")).status == 200 and not reply.json["joined_rooms"], f"the list is {reply}")
    eventually(75, check)


run([new_resident_s_timeline_says_limited_where_its_member_s_did, new_resident_s_pages_repeat_nothing_unannounced,
     new_resident_keeps_no_words_that_it_had_as_a_member, member_denies_no_event_that_was_posted_to_it,
     leave_that_loses_to_a_kick_ends_a_member_s_waiting], seconds=300)
