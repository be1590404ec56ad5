"""What a moderator can do in a large room, with members that claim to have a backlog."""
import os
import time
from urllib.parse import parse_qs, urlsplit

from lib.federation import API, Server, escape, in_room, start_all
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, require, run, set_up


def invented_id():
    return event_id({"type": "m.room.message", "content": {}, "depth": int.from_bytes(os.urandom(5))})


class Boaster(Hostile):
    """It lists 50,000 events that do not exist, and is slow to admit that it has none of them."""

    def boast(self, server, room):
        self.request(server, "GET", f"{API}/rooms/{escape(room)}/heads?newest={escape(invented_id())}")

    def _answer(self, path):
        url = urlsplit(path)
        if url.path.endswith("/heads"):
            heads = {"heads": [invented_id()], "caught_up": True, "contacts": [], "epoch": 1, "length": 50_000, "digest": 0}
            return 200, {"Content-Type": "application/json"}, canonical(heads)
        if url.path.endswith("/log"):
            query = parse_qs(url.query)
            return 200, {}, os.urandom(32 * len(range(*(int(query[name][0]) for name in ("from", "to", "step")))))
        if url.path.endswith("/packed"):
            time.sleep(8)
        return super()._answer(path)


def moderator_s_backlog_stops_no_message():
    """A moderator feeds a far branch with 14,000 messages and backdated bans, while members claim a backlog. Each of the
    admin's messages must be taken within 10 seconds. In the control nobody claims one."""
    server, moderator = Server("A"), Hostile()
    boasters = [] if CONTROL else [Boaster() for _ in range(3)]
    server.flags += ["--set=limits.ancient_entries=1000"]
    with set_up():
        start_all([server])
        room = server.create()
        for member in moderator, *boasters:
            member.become_member(server, room)
        tip = server.send(room, "m.room.power_levels", {"users": {moderator.user: 50}}, state_key="")
        auth = [tip, moderator.join_auth[-1]]
        for _ in range(2000):
            server.say(room)

    def message():
        return moderator.message(room, [tip], auth)

    def ban():
        user = f"@spam{time.time_ns()}:far.invalid"
        return moderator.event(room, "m.room.member", {"membership": "ban"}, [tip], auth, state_key=user, origin_server_ts=1)

    @set_up()
    def extend(count, make):
        nonlocal tip
        events = []
        for _ in range(count):
            events.append(make())
            tip = event_id(events[-1])
        for boaster in boasters:
            boaster.boast(server, room)
        require(moderator.push(server, events, patience=30), "the moderator's events are refused")

    extend(1500, message)
    extend(21, ban)
    began = time.monotonic()
    for _ in range(14):
        extend(1000, message)
        extend(1, ban)
    taken_at = time.monotonic()
    while time.monotonic() < began + 50:
        time.sleep(1)
        extend(1, ban)
        reply = server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {}})
        taken_at = time.monotonic() if reply.status == 200 else taken_at
        require(time.monotonic() < taken_at + 10, f"no message has been taken for 10 s: {reply}")


run([moderator_s_backlog_stops_no_message], seconds=200)
