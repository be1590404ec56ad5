"""What a moderator can do in a large room, with members that claim to have a backlog."""
import os
import time
from urllib.parse import parse_qs, urlsplit

from lib.federation import API, Server, escape, in_room, start_all
from lib.hostile import Hostile, canonical, event_id, now_ms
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


class Distant(Hostile):
    """An honest Matrix server, which takes 150 ms to serve a page of its line of events."""

    def __init__(self):
        super().__init__()
        self.agent, self.line, self.places = "Synapse/1.140", [], {}
        self.answer = self.page

    def add(self, event):
        self.places[event_id(event)] = len(self.line)
        self.line.append(event)
        return event_id(event)

    def page(self, path, _):
        if "/backfill/" in path:
            time.sleep(0.15)
            end = 1 + max(self.places.get(it, -1) for it in parse_qs(urlsplit(path).query)["v"])
            return {"origin": self.name, "origin_server_ts": now_ms(), "pdus": self.line[max(0, end - 100):end]}


def moderator_s_backlog_stops_no_message():
    """A moderator feeds a far branch with 14,000 messages and backdated bans, while members claim a backlog. Each of the
    admin's messages must be taken within 10 seconds. In the control nobody claims one."""
    moderator = Hostile()
    flood_with_bans(moderator, moderator, lambda: 1)


def slow_clock_stops_no_message():
    """The same, but the flood comes from a member without power. The moderator is honest, and its clock is a minute behind."""
    flood_with_bans(Hostile(), Hostile(), lambda: now_ms() - 60_000)


def flood_elsewhere_stops_no_message():
    """A member without power floods only the distant server of an honest moderator, who pushes each new ban at once."""
    flooder, moderator = Hostile(), Distant()
    server, room, tip, boasters = large_room(flooder, moderator)
    auth, flooder_auth = ([tip, member.join_auth[-1]] for member in (moderator, flooder))
    began = taken_at = time.monotonic()
    while time.monotonic() < began + 100:
        for _ in range(500 if moderator.line else 5500):
            tip = moderator.add(flooder.event(room, "m.room.message", {}, [tip], flooder_auth, depth=10 + len(moderator.line)))
        for _ in range(3):
            fields = {"state_key": f"@spam{time.time_ns()}:far.invalid", "depth": 10 + len(moderator.line)}
            tip = moderator.add(moderator.event(room, "m.room.member", {"membership": "ban"}, [tip], auth, **fields))
        for boaster in boasters:
            boaster.boast(server, room)
        moderator.push(server, moderator.line[-3:])
        taken_at = try_to_say(server, room, taken_at)
        time.sleep(0.8)


@set_up()
def large_room(flooder, moderator):
    """Returns the server, the room, the power levels below its 2,000 messages, and the members that claim a backlog."""
    server = Server("A")
    boasters = [] if CONTROL else [Boaster() for _ in range(3)]
    server.flags += ["--set=limits.ancient_entries=1000"]
    start_all([server])
    room = server.create()
    for member in dict.fromkeys([flooder, moderator, *boasters]):
        member.become_member(server, room)
    levels = server.send(room, "m.room.power_levels", {"users": {moderator.user: 50}}, state_key="")
    for _ in range(2000):
        server.say(room)
    return server, room, levels, boasters


def try_to_say(server, room, taken_at):
    """Returns when a message of the admin was last taken."""
    reply = server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {}})
    taken_at = time.monotonic() if reply.status == 200 else taken_at
    require(time.monotonic() < taken_at + 10, f"no message has been taken for 10 s: {reply}")
    return taken_at


def flood_with_bans(flooder, moderator, clock):
    server, room, tip, boasters = large_room(flooder, moderator)
    auth, flooder_auth = ([tip, member.join_auth[-1]] for member in (moderator, flooder))

    def message():
        return flooder.message(room, [tip], flooder_auth)

    def ban():
        user = f"@spam{time.time_ns()}:far.invalid"
        return moderator.event(room, "m.room.member", {"membership": "ban"}, [tip], auth, state_key=user, origin_server_ts=clock())

    @set_up()
    def extend(count, make):
        nonlocal tip
        events = []
        for _ in range(count):
            events.append(make())
            tip = event_id(events[-1])
        for boaster in boasters:
            boaster.boast(server, room)
        sender = moderator if make is ban else flooder
        require(sender.push(server, events, patience=30), "the branch is refused")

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
        taken_at = try_to_say(server, room, taken_at)


run([moderator_s_backlog_stops_no_message, slow_clock_stops_no_message, flood_elsewhere_stops_no_message], seconds=200)
