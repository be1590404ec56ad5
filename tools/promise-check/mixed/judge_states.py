"""Checks of the servers, their states, and their claims to have caught up."""

from __future__ import annotations

from collections import Counter

from .excuses import Excuses
from .record import MEMBER, NEVER, Line


class States(Excuses):
    def check_crashes(self) -> None:
        self.counts["22: no crash or panic"] += len(self.of("fault"))
        for line in self.of("exit"):
            self.check(22, "no crash or panic", False, line)
        for line in self.of("status", good=True):
            self.check(34, "nobody is convicted", not line["status"]["fraud"], line["server"])
        for line in self.of("verify"):
            self.check(3, "certificates verify", line["good"], line)
        for line in self.disks:
            self.check(20, "ready again after a lost disk", line.get("ready"), line)

    def check_states(self) -> None:
        by_heads: dict[tuple[str, ...], str] = {}
        last: dict[tuple[str, str], Line] = {}
        for room_id, room in self.rooms.items():
            by_heads |= {(room_id, *sorted(it["prev"])): it["state_hash"] for it in room.events.values()}
        for line in self.of("state at", good=True):
            if event := self.rooms[line["room"]].events.get(line["event"]):
                self.check(1, "states at events are the offline ones", (line["state_hash"], line["status"]) == (event["state_hash"], event["status"]), line)
        for line in self.of("timeline", good=True):
            for it, state_hash in zip(line["items"], line["hashes"]):
                if event := self.rooms[line["room"]].events.get(it[0]):
                    self.check(1, "states at events are the offline ones", state_hash == event["state_hash"], line)
        for line in self.of("present", good=True):
            room, key = self.rooms[line["room"]], (line["room"], *sorted(line["heads"]))
            self.check(1, "equal heads have equal states", by_heads.setdefault(key, line["state_hash"]) == line["state_hash"], line)
            before = last.get(place := (line["server"], line["room"]))
            if not line["member"] and all(it in room.events for it in line["heads"]):
                if before and before["t1"] <= line["t0"]:
                    lost = room.past_of(before["heads"]) & ~room.past_of(line["heads"])
                    self.check(2, "a resident's heads do not move back", not lost or self.lacks_only_its_uncopied(line, before, lost)
                               or self.lacks_only_the_unacknowledged(line, before, lost), line, before=before["t0"])
                last[place] = line

    def check_claims(self) -> None:
        held = self.first_held()
        for line in self.of("present", good=True):
            room = self.rooms[line["room"]]
            if not all(it in room.events for it in line["heads"]) or line["room"] not in self.setup["rooms"]:
                continue
            past, member = room.past_of(line["heads"]), line["member"]
            lacking = [name for name, bit in room.bit.items() if not past & bit and room.events[name]["at"] < line["t1"] and room.events[name]["status"] == "accepted"]
            if line["caught_up"]:
                self.check(76, "caught_up means that nothing waits", not line["waiting"], line)
            if not member and not line["unmerged"]:
                for heard in line["heard"] or ():
                    other, at = self.label_of[heard["server"]], heard["at_ms"] / 1000 - self.setup["began"] - self.servers[line["server"]].get("skew", 0)
                    missed = [it for it in lacking if (since := held[other, line["room"]].get(it, NEVER)) < at - 0.3 and not self.lost_disk(other, since, at + 5, True)]
                    self.check(76, "a heard server had nothing that this one lacks", not missed, line, heard_server=other, at=at, missed=[(it, held[other, line["room"]][it]) for it in missed[:2]])
            if member and not member["stale"] and (witnesses := self.servers[line["server"]]["witnesses"] or [it for it in self.servers if it[0] in "RS"]):
                missed = [it for it in lacking if max(held[w, line["room"]].get(it, NEVER) for w in witnesses) < line["t0"] - 5.5]
                self.check(29, "a member that is not stale has its witnesses' bans", not any(room.events[it]["item"][3] == "ban" for it in missed), line, missed=missed[:3])
                self.check(155, "a member that is not stale has its witnesses' events", not missed, line, missed=missed[:3])

    def check_convergence(self) -> None:
        for line in self.of("present"):
            if line.get("final") and line["room"] in self.setup["rooms"]:
                room = self.rooms[line["room"]]
                entry = room.events.get(room.state.get((MEMBER, self.user_id("b@" + line["server"]))))
                if line["server"][0] == "V" and not (entry and entry["item"][3] == "join"):
                    continue
                is_calm = line["caught_up"] and not any((line["member"] or {}).get(key) for key in ("stale", "has_gap", "unconfirmed"))
                agrees = line["code"] == 200 and line["state_hash"] == room.state_hash and (sorted(line["heads"]) == room.heads or self.lacks_only_late_dummies(line))
                self.check(20, "all servers converge", agrees and is_calm or self.join_failed_but_was_saved("b@" + line["server"], line["room"]), line)
        for line in self.of("joined rooms", good=True):
            if line.get("final"):
                user = f"@{line['user'][0]}:{self.servers[line['server']]['name']}"
                for room_id, room in self.rooms.items():
                    entry = room.events.get(room.state.get((MEMBER, user)))
                    if not (entry and room_id not in self.setup["rooms"] and self.lost_disk(line["server"], entry["at"], NEVER)):
                        agrees = (room_id in line["rooms"]) == bool(entry and entry["item"][3] == "join")
                        self.check(149, "users end in the rooms that the state says", agrees or self.join_failed_but_was_saved(line["user"], room_id), line, room=room_id, entry=entry)
        for line in self.of("state", "scroll"):
            if line.get("final") and line["room"] in self.rooms:
                room = self.rooms[line["room"]]
                self.check(7, "the last reads are answered", line["code"] == 200, line)
                if line["code"] == 200 and line["kind"] == "state":
                    own = {(it[1], it[2]): it[0] for it in line["items"]}
                    lacking = [room.state.get(key) for key in {*own, *room.state} if own.get(key) != room.state.get(key)]
                    self.check(51, "a client's last state is the offline one", all(self.is_only_on_passers_by(line["server"], line["room"], it) for it in lacking), line)
                elif line["code"] == 200:
                    names = Counter(it[0] for it in line["items"])
                    missing = [it for it in room.events if it not in names and self.is_lasting(line["room"], it, line["user"]) and not self.content_went_with_its_disk(line["room"], it)
                               and not self.is_only_on_passers_by(line["server"], line["room"], it)]
                    self.check(47, "scrolling back finds every message", not missing, line, missing=missing[:3], count=len(missing))
                    self.check(47, "scrolling back gives nothing twice", max(names.values(), default=0) <= 1, line)
