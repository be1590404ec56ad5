"""What a moderator can do in a large room, with members that claim to have a backlog."""
import os
import time
from urllib.parse import parse_qs, urlparse

from lib.federation import API, Server, escape, in_room
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, eventually, require, run, set_up


def invented_id():
    return event_id({"type": "m.room.message", "content": {}, "depth": int.from_bytes(os.urandom(5))})


class Boaster(Hostile):
    """It lists 50,000 events that do not exist, and is slow to admit that it has none of them."""

    def _answer(self, path):
        url = urlparse(path)
        if url.path.endswith("/heads"):
            heads = {"heads": [invented_id()], "caught_up": True, "contacts": [], "epoch": 1, "length": 50_000, "digest": 0}
            return 200, {"Content-Type": "application/json"}, canonical(heads)
        if url.path.endswith("/log"):
            query = parse_qs(url.query)
            return 200, {}, os.urandom(32 * len(range(*(int(query[name][0]) for name in ("from", "to", "step")))))
        if url.path.endswith("/packed"):
            time.sleep(8)
        return super()._answer(path)


def events_descend_from_a_ban_within_30_seconds():
    """A moderator bans 21 users a second on a far branch of a large room, while three members claim a backlog. The server's own
    events must come to descend from the first ban. In the control nobody claims anything."""
    server, moderator = Server("A"), Hostile()
    boasters = [] if CONTROL else [Boaster() for _ in range(3)]
    server.flags += ["--set=limits.ancient_entries=1000"]
    with set_up():
        room = server.start().create()
        for member in moderator, *boasters:
            member.become_member(server, room)
        levels = server.ok("the levels", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false")).json["event"]["content"]
        tip = server.send(room, "m.room.power_levels", levels | {"users": {moderator.user: 50}}, state_key="")
        auth = [tip, moderator.join_auth[-1]]
        for _ in range(2000):
            server.say(room)

    def extend(count, make):
        nonlocal tip
        events = []
        for _ in range(count):
            events.append(make([tip]))
            tip = event_id(events[-1])
        for boaster in boasters:
            boaster.request(server, "GET", f"{API}/rooms/{escape(room)}/heads?newest={escape(invented_id())}")
        with set_up():
            require(moderator.push(server, events, patience=30), "the moderator's events are refused")
        return events

    def ban(parents):
        return moderator.event(room, "m.room.member", {"membership": "ban"}, parents, auth, state_key=f"@spam{time.time_ns()}:far.invalid")

    extend(1500, lambda parents: moderator.message(room, parents, auth))
    first = extend(21, ban)[0]["state_key"]

    def check():
        time.sleep(1)
        extend(21, ban)
        require(server.membership(room, first, server.say(room)) == "ban", "the server's events lack the first ban")
    eventually(40, check)


run([events_descend_from_a_ban_within_30_seconds], seconds=235)
