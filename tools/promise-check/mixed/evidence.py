"""A record, and the questions that several checks ask of it."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from .record import MEMBER, MESSAGE, NEVER, Line


class Room:
    """What the residents hold in the end, resolved offline."""

    def __init__(self, truth: Line) -> None:
        self.events, self.heads, self.state_hash = truth["events"], sorted(truth["heads"] or ()), truth["state_hash"]
        self.state = {(kind, key): name for kind, key, name in truth["state"]}
        self.bit = {name: 1 << n for n, name in enumerate(self.events)}
        self.past: dict[str, int] = {}
        self.lines = defaultdict(list)
        for start, event in self.events.items():
            if event["item"][1] == MEMBER and event["status"] == "accepted":
                self.lines[event["item"][2]].append(start)
            stack = [start]
            while stack:
                parents = [it for it in self.events[stack[-1]]["prev"] if it in self.events]
                if missing := [it for it in parents if it not in self.past]:
                    stack += missing
                else:
                    name = stack.pop()
                    self.past[name] = self.bit[name] | self.past_of(parents)

    def past_of(self, names: Iterable[str]) -> int:
        bits = 0
        for name in names:
            bits |= self.past.get(name, 0)
        return bits

    def precedes(self, earlier: str, later: Any) -> bool:
        return bool(self.past.get(later, 0) & self.bit.get(earlier, 0))


class Evidence:
    def __init__(self, lines: list[Line]) -> None:
        self.lines = sorted(lines, key=lambda it: it["t0"])
        self.by_kind: dict[str, list[Line]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.broken: dict[str, list[str]] = defaultdict(list)
        for line in self.lines:
            self.by_kind[line["kind"]].append(line)
        for line in self.of("checker error"):
            self.check(0, "the run itself", False, line["error"][-600:])
        self.check(0, "the record is complete", self.of("end"), "it has no end")
        if not self.of("end"):
            return
        self.setup, self.rooms = self.of("set up")[0], {it["room"]: Room(it) for it in self.of("truth")}
        self.servers, self.end = self.setup["servers"], self.of("end")[0]["t0"]
        self.label_of = {it["name"]: label for label, it in self.servers.items()}
        self.disks = [it for it in self.of("fault") if "copied" in it]
        self.hidden = {it["room"] for it in self.of("create") if it.get("visibility") == "joined"}
        self.targets = {it["target"] for it in self.of("redact")}
        self.memberships = {(it["server"], it["room"]) for it in self.of("timeline", "present", good=True) if it["member"]}
        self.seen = list(self.sightings())
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()

    def of(self, *kinds: str, good: bool = False) -> list[Line]:
        lines = self.by_kind[kinds[0]] if len(kinds) == 1 else [it for it in self.lines if it["kind"] in kinds]
        return [it for it in lines if it["code"] == 200] if good else lines

    def check(self, promise: int, name: str, holds: object, line: Line | str, **more: Any) -> None:
        name = f"{promise}: {name}"
        self.counts[name] += 1
        if not holds:
            if isinstance(line, dict):
                line = {key: value for key, value in line.items() if key not in ("items", "rooms", "hashes", "words") and value is not None}
            self.broken[name].append(f"{more or ''} {line}")

    def lost_disk(self, server: str, start: float, end: float, replicas: bool = False) -> bool:
        """Whether a server has lost, before `end`, what it had at `start`."""
        return (replicas or self.servers[server]["role"] != "replica") and any(
            it["servers"] == [server] and it["copied"] <= start + 1 and start <= it["t1"] and it["t0"] <= end for it in self.disks)

    def sender(self, room: str, name: str) -> tuple[str, str]:
        local, server = self.rooms[room].events[name]["sender"][1:].split(":", 1)
        return local, self.label_of[server]

    def was_member(self, line: Line) -> bool:
        """Whether a request's server was a member of its room when it was last asked."""
        earlier = [it for it in self.of("present", good=True) if (it["server"], it["room"]) == (line["server"], line["room"]) and it["t1"] <= line["t1"]]
        return bool(earlier and earlier[-1]["member"])

    def user_id(self, label: str) -> str:
        return f"@{label.split('@')[0]}:{self.servers[label.split('@')[1]]['name']}"

    def memberships_before(self, room_id: str, name: str, user: str) -> set[str]:
        """The user's newest memberships among an event's ancestors."""
        room = self.rooms[room_id]
        earlier = [it for it in room.lines[self.user_id(user)] if room.precedes(it, name)]
        return {room.events[it]["item"][3] for it in earlier if not any(other != it and room.precedes(it, other) for other in earlier)}

    def was_removed(self, line: Line) -> bool:
        """Whether a visitor may have been kicked or banned without knowing it, so that nobody takes its events."""
        room, user = self.rooms[line["room"]], self.user_id(line["user"])
        return line["server"][0] == "V" and any(room.events[it]["sender"] != user and abs(room.events[it]["at"] - line["t0"]) < 60 for it in room.lines[user])

    def is_lasting(self, room: str, name: str, user: str = "") -> bool:
        """A message of a user who is never removed, so that nothing may hide it."""
        event = self.rooms[room].events.get(name)
        if name in self.targets or room in self.hidden and self.memberships_before(room, name, user) != {"join"}:
            return False
        return event is not None and event["item"][1] == MESSAGE and event["status"] == "accepted" and self.sender(room, name)[0][0] not in "bvm"

    def sightings(self) -> Iterator[tuple[Line, str, list[Any]]]:
        for line in self.lines:
            if line.get("code") == 200 and "items" in line:
                yield line, line["room"], line["items"]
            elif line["kind"] == "sync":
                for room, it in line["rooms"].items():
                    yield line, room, it["items"] + it["state"]

    def first_held(self) -> dict[tuple[str, str], dict[str, float]]:
        """When each server is first known to have had each event."""
        held: dict[tuple[str, str], dict[str, float]] = defaultdict(dict)
        for line, room, items in [*self.seen, *((it, it["room"], [[it["event"]]]) for it in self.of("send", "redact", "put", "member", good=True) if it.get("event"))]:
            times = held[line["server"], room]
            for it in items:
                times[it[0]] = min(times.get(it[0], NEVER), line["t1"])
        return held
