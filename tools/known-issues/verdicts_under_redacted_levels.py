"""A redaction of the power levels changes no verdict. Agreeing with Synapse under redacted levels would break that."""
import time

from lib.federation import Server, require_alike
from lib.gaps import create, entries, following, has_state, start_together
from lib.hostile import Hostile, event_id
from lib.members import Links
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within

LEVELS = "m.room.power_levels"


@must_hold
def arrival_order_of_a_redaction_changes_no_answer():
    """A plain member sends power levels that fail, under levels that are redacted. Resident A gets them before the redaction, and B after it.
    The member's next message cites them. In the control the redaction is of a message."""
    with set_up():
        links, a, b, other = Links(), Server("A"), Server("B"), Hostile()
        links.attach(a, b), start_together(a, b)
        b.settle_in(room := create(a, notaries=[]), [a])
        join, _ = other.become_member(a, room)
        levels, message = a.send(room, LEVELS, {"users": {b.user: 50}}, state_key=""), a.say(room)
        require_alike([a, b], room, message), other.introduce(b, room)
        links.separate([a], [b])
        b.send(room, "m.room.redaction", {"redacts": message if CONTROL else levels})
        bad = other.event(room, LEVELS, {"users": {other.user: 100}}, [message], [levels, join], state_key="", depth=20)
        child = other.event(room, "m.room.message", {}, [event_id(bad)], [levels, join], depth=21)
        other.answer = lambda path, _: "/get_missing_events/" in path and {"events": [bad]} or ("/backfill/" in path or "/event/" in path) and {"pdus": [bad]}
        other.push(a, [child, bad]), other.push(a, [bad])
        require(within(15, lambda: a.state(room, event_id(child)).status == 200), f"A does not resolve the message: {a.state(room, event_id(child))}")
        last = a.say(room)
    links.heal()
    require(within(60, lambda: b.state(room, last).status == 200), f"A has resolved its own message, and B says {b.state(room, last)}")
    require_alike([a, b], room, last)


@must_hold
def moderator_gains_no_power_by_a_redaction():
    """A moderator on A's source redacts the power levels, and gives itself 9000, which fails under both copies. In the control it redacts a message."""
    def answer(path, _):
        if "/make_leave/" in path:
            return {"room_version": "12", "event": {"prev_events": [event_id(grab)]}}
        if "/state_ids/" in path:
            return {"pdu_ids": [*state.values()], "auth_chain_ids": []}
        return "/send/" in path and {"pdus": {"$taken": {}}}

    with set_up():
        server = following("A", other := Hostile()).start()
        other.agent, room = "Synapse/1", create(server, notaries=[])
        join, _ = other.become_member(server, room)
        levels = {"users": {other.user: 50, "@admin:example.org": 100}, "events": {LEVELS: 100, "m.room.server_acl": 100}}
        auth = [server.send(room, LEVELS, levels, state_key=""), join]
        last, state = server.say(room), entries(server, room)
        redaction = other.event(room, "m.room.redaction", {"redacts": last if CONTROL else auth[0]}, [last], auth, depth=20)
        grab = other.event(room, LEVELS, {"users": {other.user: 9000}}, [event_id(redaction)], auth, state_key="", depth=21)
        other.answer = answer
        other.push(server, [redaction])
        require(within(10, lambda: has_state(server, room, event_id(redaction))), "the redaction is not taken")
        time.sleep(1), other.push(server, [grab])
    # A gap would have been crossed after two seconds.
    throughout(12, lambda: require(entries(server, room)[LEVELS, ""] == auth[0], "the moderator has level 9000, and the administrator none"))


run([arrival_order_of_a_redaction_changes_no_answer, moderator_gains_no_power_by_a_redaction], seconds=150)
