"""What a moderator can do in a large room, with members that claim to have a backlog."""
import os
import time
from urllib.parse import parse_qs, urlsplit

from lib.federation import API, Server, escape, start_all
from lib.hostile import Hostile, canonical, event_id, now_ms
from lib.scenarios import CONTROL, SetUpFailed, must_hold, require, run, set_up, within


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


@must_hold
def moderator_s_backlog_is_merged_in_time():
    """A moderator feeds a far branch with 14,000 messages and backdated bans, while members claim a backlog. The admin's
    messages must descend from the first ban within 30 seconds. In the control nobody claims one."""
    moderator = Hostile()
    flood_with_bans(moderator, moderator, lambda: 1)


@must_hold
def slow_clock_s_bans_are_merged_in_time():
    """The same, but the flood comes from a member without power. The moderator is honest, and its clock is a minute behind."""
    flood_with_bans(Hostile(), Hostile(), lambda: now_ms() - 60_000)


@must_hold
def bans_behind_a_flood_elsewhere_are_merged_in_time():
    """The same, but a member without power has flooded only the distant server of an honest moderator, whose clock is right.
    That server delivers its bans in order, and the flood below each must be fetched from it first."""
    flooder, moderator = Hostile(), Distant()
    server, room, tip, boasters = large_room(flooder, moderator)
    auth, flooder_auth = ([tip, member.join_auth[-1]] for member in (moderator, flooder))
    queue, banned, began = [], [], None
    for messages, bans in [(1500, 21)] + [(800, 1)] * 30:
        for _ in range(messages):
            tip = moderator.add(flooder.event(room, "m.room.message", {}, [tip], flooder_auth, depth=10 + len(moderator.line)))
        for _ in range(bans):
            banned.append(user := f"@spam{len(banned)}:far.invalid")
            fields = {"state_key": user, "depth": 10 + len(moderator.line)}
            tip = moderator.add(moderator.event(room, "m.room.member", {"membership": "ban"}, [tip], auth, **fields))
        queue.append(moderator.line[-bans:])
    for events in queue:
        with set_up():
            for boaster in boasters:
                boaster.boast(server, room)
            moderator.push(server, events, patience=30)
            require(within(30, lambda: server.state(room, event_id(events[-1])).status == 200), "the flood is not fetched")
        began = began or time.monotonic()
        if require_merged(server, room, banned[0], began):
            return f"merged after {time.monotonic() - began:.0f} s"
        time.sleep(0.3)
    raise SetUpFailed("all bans have come within 30 s")


def require_merged(server, room, banned, came_at):
    """The admin's next message must descend from a ban that came over 30 seconds ago. Returns whether it does."""
    age = time.monotonic() - came_at
    with set_up():
        has_ban = server.membership(room, banned, at=server.say(room)) == "ban"
    require(has_ban or age < 30, f"a message lacks a ban that came {age:.0f} s before")
    return has_ban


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


def flood_with_bans(flooder, moderator, clock):
    server, room, tip, boasters = large_room(flooder, moderator)
    auth, flooder_auth = ([tip, member.join_auth[-1]] for member in (moderator, flooder))
    banned = []

    def message():
        return flooder.message(room, [tip], flooder_auth)

    def ban():
        banned.append(user := f"@spam{time.time_ns()}:far.invalid")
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
    while time.monotonic() < began + 50:
        time.sleep(1)
        extend(1, ban)
        require_merged(server, room, banned[0], began)


run([moderator_s_backlog_is_merged_in_time, slow_clock_s_bans_are_merged_in_time,
     bans_behind_a_flood_elsewhere_are_merged_in_time], seconds=200)
