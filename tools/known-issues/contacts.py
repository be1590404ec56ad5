"""What the contact of a join leaves behind."""
import json
from urllib.parse import unquote

from lib.federation import Server, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, Background, require, run, set_up, throughout, within


def play_contact(evil, template, history, handed_out):
    """Has it take a join as a Matrix server does. Returns the list that will hold that join."""
    joins = []

    def answer(path, request):
        if path.startswith("/_matrix/federation/v1/make_join"):
            return {"room_version": "12", "event": template}
        if path.startswith("/_matrix/federation/v2/send_join"):
            joins.append(json.loads(request))
            return {"origin": evil.name, "state": history, "auth_chain": history, "event": joins[0]}
        wanted = [event for event in history + handed_out if "/backfill/" in path or event_id(event) in unquote(path)]
        if wanted and ("/event/" in path or "/backfill/" in path):
            return {"origin": evil.name, "origin_server_ts": 1, "pdus": wanted}
    evil.agent, evil.answer = "Synapse", answer
    return joins


def join_from_a_contact_opens_nothing_after_a_ban():
    """B joins through a hostile Matrix server, which holds back a parent of that join until B has fetched a second user's join
    without an ancestor. It is banned, and that ancestor comes. B must show it nothing new. In the control B has the whole history first."""
    a, b, evil = Server("A").start(), Server("B").start(), Hostile()
    with set_up():
        room, second = a.create(), f"@second:{evil.name}"
        join, auth = evil.become_member(a, room)
        as_newcomer, history = evil.join_auth[:-1], [json.loads(line) for line in a.export(room).splitlines()]
        early, held_back = (evil.message(room, [join], auth, text) for text in "ab")
        template = {"room_id": room, "type": "m.room.member", "content": {"membership": "join"}, "sender": b.user, "state_key": b.user, "depth": 9,
                    "origin_server_ts": 1, "prev_events": [event_id(early), event_id(held_back)], "auth_events": as_newcomer}
        handed_out = [early, *[held_back] * CONTROL]
        joins, joining = play_contact(evil, template, history, handed_out), Background(b.join, room, [evil], "resident", 120)
        require(within(40, lambda: b.state(room, event_id(early)).status == 200), "B fetches no history")
        if CONTROL:
            joining.result()

        def second_joins(parent, *cited):
            return evil.event(room, "m.room.member", {"membership": "join"}, [event_id(parent)], [*as_newcomer, *cited], state_key=second, sender=second)
        ancestor = evil.message(room, [event_id(joins[0])], auth)
        first = second_joins(ancestor)
        again = second_joins(first, event_id(first))  # This one outlasts the closing of the room.
        handed_out += [first, again]
        evil.push(b, [evil.message(room, [event_id(again)], auth)], patience=10)
        within(40, lambda: event_id(ancestor).encode() in b.state(room, event_id(again)).body)
        handed_out.append(held_back)
        require(evil.push(a, [early, held_back, joins[0]], patience=20), "A does not take B's join")
        require(joining.result().reached("resident"), f"B does not become a resident: {joining.result()}")
        require_alike([a, b], room, event_id(joins[0]))
        a.set_membership(room, evil.user, "ban")
        a.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        require_alike([a, b], room, secret := a.say(room, "SECRET"), patience=40)
        require(b"SECRET" not in evil.read(b, room, [secret]), "the ban has not shut it out")
        require(b.post([canonical(ancestor)]), "the ancestor is not taken")
    throughout(10, lambda: require(b"SECRET" not in evil.read(b, room, [secret]), "it reads a message from after its ban"))


run([join_from_a_contact_opens_nothing_after_a_ban], seconds=220)
