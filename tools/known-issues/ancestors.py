"""A member that is slow to answer keeps a server from asking other Matrix servers for ancestors."""
import time

from lib.federation import Server, require_alike
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, require, run, set_up


def fill_gap_beside(stall):
    """`stall` has a hostile member leave events waiting. An honest Matrix server then sends a message whose parent A has missed."""
    with set_up():
        server, evil, honest = Server("A").start(), Hostile(), Hostile("127.0.0.67")
        evil.agent = honest.agent = "Synapse/1"
        room = server.create()
        (_, evil_auth), (join, auth) = evil.become_member(server, room), honest.become_member(server, room)
        evil.push(server, stall(evil, room, join, evil_auth))
        time.sleep(5)
        parent = honest.message(room, [join], auth)
        child = honest.message(room, [event_id(parent)], auth)
        honest.answer = lambda path, _: {"pdus": [parent]} if "/backfill/" in path or "/event/" in path else None
        require(honest.push(server, [child]), "the message is refused")
    require_alike([server], room, event_id(child), patience=60)


def unanswered_state_holds_up_no_other_gap():
    """The member gives its message's parent as a redacted invite, and never answers the request for the state. In the control it refuses at once."""
    def stall(evil, room, head, auth):
        invite = evil.event(room, "m.room.member", {"membership": "invite", "reason": "x"}, [head], auth, state_key=f"@guest:{evil.name}")
        def answer(path, _):
            if "/backfill/" in path or "/event/" in path:
                return {"pdus": [invite | {"content": {"membership": "invite"}}]}
            if "/state/" in path and not CONTROL:
                time.sleep(400)
        evil.answer = answer
        return [evil.message(room, [event_id(invite)], auth)]
    fill_gap_beside(stall)


def unanswered_pages_hold_up_no_other_gap():
    """The member leaves twelve messages waiting, and answers no request for their parents. In the control it refuses at once."""
    def stall(evil, room, head, auth):
        def answer(path, _):
            if "/backfill/" in path and not CONTROL:
                time.sleep(18)
                return {"pdus": []}
            if "/event/" in path and not CONTROL:
                time.sleep(400)
        evil.answer = answer
        return [evil.message(room, [event_id(evil.message(room, [head], auth, str(n)))], auth) for n in range(12)]
    fill_gap_beside(stall)


run([unanswered_state_holds_up_no_other_gap, unanswered_pages_hold_up_no_other_gap], seconds=120)
