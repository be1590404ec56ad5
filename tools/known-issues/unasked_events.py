"""Events that a server sends unasked must lift no ban, and its guards against purges and redacted levels must not go too far."""
import time

from lib.clients import Person, homeserver
from lib.federation import Server, in_room, patiently
from lib.gaps import Home, await_event, await_state, entries, start_together
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


class Teller(Hostile):
    """A Matrix server whose `answers`, by a part of their paths, have the content type that Synapse requires."""

    def __init__(self):
        super().__init__()
        self.agent, self.answers = "Synapse/1", {}

    def _answer(self, path):
        fitting = [(200, {}, canonical(it)) for part, it in self.answers.items() if part in path]
        status, _, body = fitting[0] if fitting else super()._answer(path)
        return status, {"Content-Type": "application/json"}, body


def try_say(server, room):
    return server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}})


@must_hold
def plain_member_s_gap_after_a_routine_purge_stops_no_message():
    """The administrator's Synapse purges old history that A has too. A plain member, who spoke last, sends A alone one message, and
    has Synapse build on an event whose ancestors nobody has. A's messages must be taken, and arrive. In the control nothing is purged."""
    with set_up():
        home, server, other = Home(), Server("A"), Teller()
        start_together(home, server)
        server.send(room := server.create(), LEVELS, {"users": {home.user: 100}}, state_key="")
        home.join(room, server), await_state(server, room, home.tell(room))
        join, auth = other.become_member(server, room)
        await_event(home, join), await_event(home, last := server.say(room))
        time.sleep(3)
        said = []
        for depth in range(20, 24):
            said.append(other.event(room, "m.room.message", {}, [last], auth, depth=depth))
            last = event_id(said[-1])
        other.push(home, said[:3]), other.push(server, said)
        await_event(home, kept := event_id(said[2])), await_state(server, room, last)
        CONTROL or home.purge(room, event_id(said[1]))
        home.stop(), home.start()
        state, line = entries(server, room), []
        for depth in range(50, 54):
            line.append(other.event(room, "m.room.message", {}, [event_id(it) for it in line[-1:]] or [kept], auth, depth=depth))
        other.answers = {"/get_missing_events/": {"events": line[2:3]}, "/v1/event/": {"pdus": line[1:2]},
                         "/state_ids/": {"pdu_ids": [*state.values()], "auth_chain_ids": []}, "/state/": {"pdus": line[1:2], "auth_chain": []}}
        require(within(60, lambda: other.push(home, line[3:]) and within(5, lambda: home.has(event_id(line[3])))), "Synapse does not take the event")
        other.answers, last = {}, home.tell(room)
        require(within(60, lambda: server.state(room, last).status == 409), "Synapse's message does not wait on A")
    time.sleep(8)
    require((reply := patiently(25, lambda: try_say(server, room))).status == 200, f"a message gets {reply}")
    await_event(home, reply.json["event_id"], 40)


def user_of(home, name):
    person = Person(home, name, register=False)
    person.token = home.register(name)
    return person


@must_hold
def redacted_levels_are_sent_again_once_the_creator_has_left():
    """In version 12, the creator has left, and Ada is the only admin. A moderator on Synapse redacts the power levels, later promotes
    somebody, and speaks. In the control nothing is redacted."""
    with set_up():
        start_together(home := Home(), server := homeserver("A"))
        sam, tom, ada = user_of(home, "sam"), user_of(home, "tom"), Person(server, "ada")
        ada.join(room := sam.create(room_version="12"), home), tom.join(room)
        levels = sam.ok_in(room, "GET", f"state/{LEVELS}/") | {"users": {ada.id: 100, tom.id: 50}, "notifications": {"room": 100}}
        levels["events"][LEVELS] = 50
        ada.await_event(room, event := sam.put(room, LEVELS, levels))
        sam.leave(room)
        CONTROL or ada.await_event(room, tom.redact(room, event))
        time.sleep(5)
        tom.set_level(room, "@new:example.org", 10)
    ada.await_event(room, tom.say(room), 15)


@must_hold
def muted_user_s_late_dummy_undoes_nothing(is_reader=False, is_muted=True):
    """While Synapse is down, Ada speaks. While her server is down, Sam mutes her, a moderator bans a troll and is demoted, and
    Synapse purges. In the control that moderator keeps its power."""
    with set_up():
        start_together(home := Home(), server := homeserver("A"))
        sam, mod, troll, ada = user_of(home, "sam"), user_of(home, "mod"), user_of(home, "troll"), Person(server, "ada")
        room = sam.create(power_level_content_override={"events_default": 50 * is_reader})
        ada.join(room, home), mod.join(room), troll.join(room)
        ada.await_event(room, sam.set_level(room, mod, 50))
        home.stop()
        ada.leave(room) if is_reader else ada.say(room)
        server.kill(), home.start()
        mod.do(room, "ban", troll), CONTROL or sam.set_level(room, mod, 0), is_muted and sam.set_level(room, ada, -1)
        for number in range(20):
            sam.put(room, "org.example.entry", {}, str(number))
        home.purge(room, sam.say(room))
        home.stop(), home.start(), server.start()
    time.sleep(35)
    sam.say(room), time.sleep(2)
    require((found := sam.membership(room, troll)) == "ban", f"Synapse has the banned user as {found}")


@must_hold
def reader_s_second_leave_undoes_nothing():
    """The same if Ada could never speak there, and leaves."""
    muted_user_s_late_dummy_undoes_nothing(is_reader=True)


@must_hold
def speaking_user_s_late_dummy_lifts_no_ban():
    """The same if Ada speaks, and is not muted."""
    muted_user_s_late_dummy_undoes_nothing(is_muted=False)


@must_hold
def kick_under_redacted_levels_lifts_no_ban():
    """In a private room of version 10, Bea, an admin on B, bans Pal while the others are down. While B is down, a moderator on Synapse
    redacts the power levels and invites Pal, who joins. Then all are up. In the control it redacts a message."""
    with set_up():
        start_together(home := Home(), server := homeserver("A"), other := homeserver("B"))
        mod, pal, ada, bea = user_of(home, "mod"), user_of(home, "pal"), Person(server, "ada"), Person(other, "bea")
        room = ada.create(room_version="10", preset="private_chat")
        for it in bea, mod:
            ada.do(room, "invite", it), it.join(room, server)
        levels = ada.ok_in(room, "GET", f"state/{LEVELS}/") | {"invite": 100, "users": {ada.id: 100, bea.id: 100, mod.id: 50}}
        event = ada.put(room, LEVELS, levels)
        mod.await_event(room, message := ada.say(room)), bea.await_event(room, message)
        ada.await_event(room, said := bea.say(room)), mod.await_event(room, said)
        server.kill(), home.stop()
        bea.do(room, "ban", pal)
        other.kill(), home.start()
        mod.redact(room, message if CONTROL else event)
        CONTROL or (mod.do(room, "invite", pal), pal.join(room))
        last = mod.say(room)
        server.start()
        ada.await_event(room, last), time.sleep(3), other.start()
        ada.await_event(room, bea.say(room)), bea.await_event(room, said := ada.say(room)), mod.await_event(room, said)
    eventually(15, lambda: require((found := [it.membership(room, pal) for it in (ada, bea, mod)]) == ["ban"] * 3, f"A, B and Synapse have Pal as {found}"))


run([speaking_user_s_late_dummy_lifts_no_ban,
     plain_member_s_gap_after_a_routine_purge_stops_no_message, redacted_levels_are_sent_again_once_the_creator_has_left,
     muted_user_s_late_dummy_undoes_nothing, reader_s_second_leave_undoes_nothing, kick_under_redacted_levels_lifts_no_ban], seconds=240)
