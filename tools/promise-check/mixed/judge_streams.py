"""Checks of timelines, `/sync` and pages."""

from __future__ import annotations

from collections import Counter, defaultdict
from typing import Any

from .excuses import Excuses
from .record import MEMBER, NEVER, REDACTION, Line


class Streams(Excuses):
    def check_timelines(self) -> None:
        by_reader = defaultdict(list)
        for line in self.of("timeline", good=True):
            by_reader[line["server"], line["room"]].append(line)
        for (server, room_id), lines in by_reader.items():
            shown, limited, room = set(), 0, self.rooms[room_id]
            since_limited: dict[str, Any] = {}
            for line in lines:
                if line["limited"]:
                    since_limited, limited = {}, line["t1"]
                for name, _, _, value in line["items"]:
                    self.check(27, "a timeline gives each event once", name not in since_limited or value and not since_limited[name], line, event=name)
                    since_limited[name] = value
                    shown.add(name)
            for name, event in room.events.items():
                if self.is_lasting(room_id, name) and event["at"] > limited:
                    self.check(27, "a timeline leaves no message out", name in shown, f"{server} {room_id} {name} {event}")

    def check_syncs(self) -> None:
        by_user, fills = defaultdict(list), defaultdict(list)
        finals: dict[str, Line] = defaultdict(dict)
        for line in self.of("sync", good=True):
            by_user[line["user"]].append(line)
        for line in self.of("scroll"):
            if line.get("filling"):
                fills[line["user"], line["room"]].append(line)
        for line in self.of("state", good=True):
            if line.get("final"):
                finals[line["user"]][line["room"]] = {(it[1], it[2]): it[0] for it in line["items"]}
        joined = {it["user"]: set(it["rooms"]) for it in self.of("joined rooms", good=True) if it.get("final")}
        for user, lines in by_user.items():
            views: dict[str, Line] = defaultdict(lambda: {"shown": {}, "run": {}, "limited": 0, "state": {}})
            for line in lines:
                for room_id, it in line["rooms"].items():
                    view, room = views[room_id], self.rooms.get(room_id)
                    if it["limited"] or view.get("section") != "join" == it["section"]:
                        view["run"], view["limited"] = {}, line["t1"]
                    view["section"], view["status"] = it["section"], it["status"] or view.get("status")
                    for name, kind, key, _ in it["state"] + ([] if it["after"] else it["items"]):
                        if key is not None:
                            view["state"][kind, key] = name
                    for name, kind, _, value in it["items"]:
                        self.check(45, "/sync gives each event once", name not in view["run"], line, room=room_id, event=name, first=view["run"].get(name))
                        if room and name in room.events:
                            self.check(45, "/sync gives events in order", not view.get("past", 0) & room.bit[name] or view.get("epoch") != view["limited"] or name in view["run"]
                                       or self.is_late_redaction(line, room_id, kind), line, room=room_id, event=name)
                            view["past"], view["epoch"] = (view.get("past", 0) if view.get("epoch") == view["limited"] else 0) | room.past[name], view["limited"]
                        view["run"][name], view["shown"][name] = line["t1"], (line["t1"], value)
            for room_id, view in views.items():
                if user in joined and not (room_id not in self.setup["rooms"] and any(it["servers"] == [user[2:]] for it in self.disks) and user[2] != "R"):
                    self.check(51, "/sync ends with the user's true rooms", (view["section"] == "join") == (room_id in joined[user]), f"{user} {room_id} {view['section']}")
                if (room := self.rooms.get(room_id)) and view["section"] == "invite":
                    entry = room.events.get(room.state.get((MEMBER, f"@{user[0]}:{self.servers[user[2:]]['name']}")))
                    self.check(51, "an invite that /sync shows in the end stands", entry and entry["item"][3] == "invite" or self.invite_went_with_its_disk(user, room_id)
                               or self.answer_went_with_its_disk(user, room_id), f"{user} {room_id} {entry}")
                if not room or room_id not in finals[user]:
                    continue
                own = {key: name for key, name in view["state"].items() if name}
                differing = {key: (own.get(key), finals[user][room_id].get(key)) for key in {*own, *finals[user][room_id]} if own.get(key) != finals[user][room_id].get(key)}
                self.check(51, "/sync builds the true state", all(self.event_went_with_its_disk(user[2:], room_id, *names) for names in differing.values()), f"{user} {room_id} {differing}")
                if room_id in self.setup["rooms"]:
                    self.check(51, "/sync ends with a good status", view["status"] == {"caught_up": True, "unavailable": None}, f"{user} {room_id} {view['status']}")
                filled, is_whole = {it[0] for line in fills[user, room_id] for it in line["items"]}, all(line["whole"] for line in fills[user, room_id])
                for name, event in room.events.items():
                    if self.is_lasting(room_id, name, user):
                        if event["at"] > view["limited"]:
                            self.check(45, "/sync leaves no message out", name in view["shown"], f"{user} {room_id} {name} {event}")
                        elif is_whole and user[0] == "a" and not self.lost_disk(user[2:], NEVER, NEVER) and not any(it["servers"] == [user[2:]] for it in self.disks):
                            self.check(45, "paging from prev_batch to since fills what /sync left out", name in view["shown"] or name in filled, f"{user} {room_id} {name} {event}")
                redactions = defaultdict(list)
                for name, event in room.events.items():
                    if event["item"][1] == REDACTION and event["status"] == "accepted" and event["sender"][1] != "m":
                        redactions[event["item"][3]].append(name)
                for target, names in redactions.items():
                    at, value = view["shown"].get(target, (0, None))
                    if value and min(room.events[it]["at"] for it in names) > view["limited"]:
                        self.check(45, "a client that got the words gets their redaction", any(it in view["shown"] for it in names)
                                   or self.event_went_with_its_disk(user[2:], room_id, target, None), f"{user} {room_id} {target} shown at {at}, {names}")

    def check_pages(self) -> None:
        exported = defaultdict(set)
        by_hash: dict[str, str] = {}
        made: dict[tuple[str, str], str] = {}
        for line in self.of("entries", good=True):
            self.check(1, "pages of entries are the same for one hash", by_hash.setdefault(line["state_hash"], line["digest"]) == line["digest"] and len(set(line["counts"])) == 1, line)
        for line in self.of("messages", good=True):
            room, names = self.rooms[line["room"]], Counter(it[0] for it in line["items"])
            past = -1 if line.get("final") else room.past_of(names)
            missing = [it for it, bit in room.bit.items() if past & bit and it not in names and self.is_lasting(line["room"], it)]
            self.check(27, "`messages` gives every ancestor once", line["limited"] or not missing and max(names.values(), default=0) <= 1, line, missing=missing[:3], count=len(missing))
        for line in self.of("more export", good=True):
            exported[line["server"], line["room"]].update(line["hashes"])
            if line["t0"] > self.end:
                missing = [name for name, it in self.rooms[line["room"]].events.items() if it["hash"] not in exported[line["server"], line["room"]] and it["status"] == "accepted"]
                self.check(113, "exports with `after` leave nothing out", all(self.is_late_dummy(line, it) for it in missing), line, missing=missing[:3])
        for line in self.of("new room", good=True):
            self.check(15, "one room for a transaction", made.setdefault((line["server"], line["name"]), line["room_id"]) == line["room_id"], line)
        firsts: dict[str, list[Line]] = defaultdict(list)
        for line in self.of("present"):
            firsts[line["room"]] += [line] if line.get("first") else []
        for lines in firsts.values():
            heads = Counter(tuple(sorted(it["heads"] or ())) for it in lines)
            for line in lines:
                self.check(154, "rooms that nobody asks about catch up", tuple(sorted(line["heads"] or ())) == heads.most_common()[0][0], line)
