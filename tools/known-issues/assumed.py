"""What a room with assumptions lets in."""
import http.client
import json

from lib.federation import HONEST, Server, escape, exchange, in_room
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, require, run, set_up, throughout


def join_that_waited_beside_an_assumption_opens_nothing_after_a_ban():
    """A room has an assumption. A member delivers a second user's invite and join, whose parent comes only after its ban. It must read nothing new.
    In the control nothing is assumed."""
    server, evil = Server("A").start(), Hostile()
    with set_up():
        room, second = server.create(), f"@second:{evil.name}"
        join, (levels, _) = evil.become_member(server, room)
        rules = server.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        beyond_gap = evil.message(room, ["$" + "A" * 43], [levels, join])
        require(server.post([canonical(beyond_gap)]), "the event beyond the gap is not taken")
        if not CONTROL:
            path, state = in_room(room, f"assumptions/state/{escape(event_id(beyond_gap))}"), ["$" + room[1:], levels, rules, join]
            reply = exchange(http.client.HTTPConnection(HONEST, server.api_port), "PUT", path, json.dumps({"state": state}))
            require(reply.status == 200, f"the assumption gets {reply}")
        parent = evil.message(room, [rules], [levels, join])
        invite = evil.event(room, "m.room.member", {"membership": "invite"}, [event_id(parent)], [levels, rules, join], state_key=second)
        auth = [levels, rules, event_id(invite)]
        evil.push(server, [invite, evil.event(room, "m.room.member", {"membership": "join"}, auth[2:], auth, state_key=second, sender=second)])
        server.set_membership(room, evil.user, "ban")
        secret = server.say(room, "SECRET")
        require(server.post([canonical(parent)]), "the parent is not taken")
    throughout(10, lambda: require(b"SECRET" not in evil.read(server, room, [secret]), "it reads a message from after its ban"))


run([join_that_waited_beside_an_assumption_opens_nothing_after_a_ban], seconds=90)
