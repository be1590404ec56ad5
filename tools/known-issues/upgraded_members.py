"""What a member has stored under the earlier program."""
import time

from lib.federation import escape, in_room
from lib.joins import NotarisedRoom, join_status
from lib.members import Front, Room
from lib.operating import Upgraded
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def version(variable):
    return type("Earlier", (Upgraded,), {"earlier": variable})


# It is the last version whose feed a member of f13052e7 can read.
Resident = version("ROOMSTATE_E11930F4_BIN")


def upgrade(server):
    server.kill()
    server.is_upgraded = True
    return server.start()


def read(member, room, path):
    return member.ok("a page", in_room(room.id, path)).json


def ids(page):
    return [it["event_id"] for it in page["events"]]


def all_before(member, room, token):
    """The events down to the room's start. Residents give the branches of a fork in any order."""
    found = []
    while token:
        page = read(member, room, f"messages?limit=50&from={escape(token)}")
        found, token = found + ids(page), page["next"]
    return sorted(found)


def shows_evasion(server, room):
    return b"evasion" in server.ok("the timeline", in_room(room.id, "timeline?limit=50")).body


def evade_a_ban(room, member):
    """The member gets a message, and after a heal the ban which it evades."""
    troll = room.others[1]
    room.settle()
    room.links.cut_off(room.admin)
    time.sleep(1)
    ban = room.admin.set_membership(room.id, troll.user, "ban")
    room.await_shown(member, said := troll.say(room.id, "evasion"))
    room.links.heal()
    room.admin.post([troll.ok("an event", in_room(room.id, f"events/{escape(said)}")).body])
    room.await_shown(member, ban, 60)
    room.await_shown(member, room.admin.say(room.id))


@must_hold
def upgraded_member_hides_a_stored_message_that_evades_a_ban():
    """A member of f13052e7 gets a message, and after a heal the ban which it evades. The residents hide it. Once the member is upgraded,
    it must too, before and after the residents' upgrade. In the control all are upgraded first."""
    room = Room("F G", resident=Resident)
    member = Upgraded("M")
    with set_up():
        for resident in room.residents if CONTROL else ():
            upgrade(resident)
        member.name_as("witness", room.witnesses)
        room.links.attach(member)
        member.is_upgraded = CONTROL
        room.let_in(member)
        evade_a_ban(room, member)
        require(not any(shows_evasion(it, room) for it in room.witnesses), "a resident shows it")
        upgrade(member)
    eventually(20, lambda: require(not shows_evasion(member, room), "a new reader of the upgraded member's timeline gets the message"))
    with set_up():
        for resident in room.residents:
            upgrade(resident)
        room.await_shown(member, room.admin.say(room.id, patience=30), 60)
    room.await_calm(member)
    require(not shows_evasion(member, room), "once the residents are upgraded too, a new reader of the member's timeline gets the message")


def open_member_of(variable):
    earlier = version(variable)
    room, member = Room(resident=earlier), earlier("M")
    admin, fronts = room.admin, []
    with set_up():
        member.name_as("witness", room.witnesses)
        room.links.attach(member)
        fronts += [Front(room.links, member, it) for it in room.residents]
        room.let_in(member)
        start = read(member, room, "timeline")["next"]
        said = [admin.say(room.id, "regretted"), member.say(room.id), admin.say(room.id)]
        room.await_shown(member, said[-1])
        older = read(member, room, "messages?limit=2")["next"]
        scrolled = all_before(member, room, older)
        if not CONTROL:
            member.kill()
            for front in fronts:
                front.meddle = lambda endpoint, *_: (503, b"{}") if endpoint == "page" else None
        said.append(admin.send(room.id, "m.room.redaction", {"redacts": said[0]}))
        said += [admin.say(room.id, "x" * 40_000) for _ in range(10)]
        room.settle()
        CONTROL or member.start()
        # What the member has missed may all lie in its gap.
        said.append(admin.say(room.id))
        room.await_shown(member, said[-1])
        room.await_calm(member) if CONTROL else require(room.standing(member)["has_gap"], "the member has no gap")
        stored = read(member, room, f"timeline?limit=50&from={escape(start)}")

    upgrade(member)
    again = read(member, room, f"timeline?limit=50&from={escape(start)}")
    require(again["events"] == stored["events"] and not again["limited"], "the upgrade has changed the timeline")
    names = lambda: all(it.name in " ".join(room.standing(member).get("warnings", [])) for it in room.witnesses)
    require(within(30, names), f"its status does not name the servers that have yet to be upgraded: {room.standing(member)}")
    require(room.standing(member)["read_only"], "it is not read-only among servers of the earlier version")

    for resident in room.residents:
        upgrade(resident)
    room.await_calm(member, 60)
    said.append(member.say(room.id, patience=30))
    room.await_shown(member, said[-1])
    rest = read(member, room, f"timeline?limit=50&from={escape(stored['next'])}")
    got = [it for it in ids(stored) + ids(rest) if it in said]
    require(sorted(got) == sorted(said) and not rest["limited"], f"a client gets {len(got)} of {len(said)} events, limited: {rest['limited']}")
    require(b"regretted" not in member.ok("the timeline", in_room(room.id, "timeline?limit=50")).body, "a redaction is not obeyed")
    require(all_before(member, room, older) == scrolled, "a token for scrolling back gives other events")


@must_hold
def member_of_e11930f4_opens_whole_and_fills_its_gap():
    """It is upgraded with an open gap that holds a redaction, and before the residents. Its clients' tokens must go on, with each event
    once. In the control it has no gap."""
    open_member_of("ROOMSTATE_E11930F4_BIN")


@must_hold
def member_of_e31a6fc2_opens_whole_and_fills_its_gap():
    """The same for format 7."""
    open_member_of("ROOMSTATE_E31A6FC2_BIN")


@must_hold
def member_waits_for_the_upgrade_of_its_notaries_and_fetches_no_history():
    """A member on default settings joins a room whose residents all run e11930f4, and its user tries to send. It must wait for them,
    and name them. In the control they are upgraded first."""
    room = NotarisedRoom(resident=Resident)
    with set_up():
        for resident in room.residents if CONTROL else ():
            upgrade(resident)
        member = room.newcomer().start()
        join = member.join(room.id, room.others)
        require(join.reached("verified") and join.last["basis"] == "witnesses", f"the join: {join}")

    def has_fetched():
        member.call(in_room(room.id, "send"), {"sender": member.user, "type": "m.room.message", "content": {"body": "hello"}})
        return join_status(member, room.id)["stage"] == "resident" or not room.standing(member)

    require(not within(5 if CONTROL else 60, has_fetched), "it has fetched the history")
    warnings = " ".join(room.standing(member).get("warnings", []))
    require(CONTROL or all(it.name in warnings for it in room.witnesses), f"its status does not name the notaries: {warnings}")
    for resident in room.residents:
        upgrade(resident)
    room.await_calm(member, 60)
    room.await_shown(room.admin, member.say(room.id, patience=30))


run([
    upgraded_member_hides_a_stored_message_that_evades_a_ban,
    member_of_e11930f4_opens_whole_and_fills_its_gap,
    member_of_e31a6fc2_opens_whole_and_fills_its_gap,
    member_waits_for_the_upgrade_of_its_notaries_and_fetches_no_history,
])
