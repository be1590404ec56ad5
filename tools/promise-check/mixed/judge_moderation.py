"""Checks of memberships, bans, redactions, and who may read what."""

from __future__ import annotations

from collections import defaultdict
from typing import Any

from .excuses import Excuses
from .record import MEMBER, MESSAGE, NEVER, REDACTION, Line


class Moderation(Excuses):
    def check_memberships(self) -> None:
        """A membership request that got 200 has made an event, or found the user in that membership."""
        wanted = {"join": ("join",), "leave": ("leave", "ban"), "kick": ("leave",), "unban": ("leave",), "ban": ("ban",), "invite": ("invite",)}
        lines = defaultdict(list)
        for room_id, room in self.rooms.items():
            for name, event in room.events.items():
                if event["item"][1] == MEMBER and event["status"] == "accepted":
                    lines[room_id, event["item"][2]].append((event["at"], event["item"][3], event["sender"], name))
        for line in self.of("member"):
            if line["room"] not in self.rooms or line.get("txn") or self.lost_disk(line["server"], line["t1"], NEVER) or self.was_removed(line):
                continue
            events, sender = sorted(lines[line["room"], line["target"]]), f"@{line['user'].split('@')[0]}:{self.servers[line['server']]['name']}"
            made = [it for it in events if line["t0"] - 0.002 <= it[0] <= line["t1"] and it[2] == sender and it[1] in wanted[line["change"]]]
            if line["code"] == 200 and line["change"] in ("join", "leave"):
                earlier = [it for it in events if it[0] <= line["t1"] - 0.002]
                own = [it for it in earlier if it[2] == sender][-1:]
                stands = own and own[0][1] in wanted[line["change"]] or line["change"] == "leave" and (not own or any(it[2] != sender and not self.rooms[line["room"]].precedes(it[3], own[0][3]) for it in earlier))
                self.check(149, "an acknowledged join or leave is made", made or stands
                           or self.membership_may_be_back(line["room"], line["target"], line["t1"], *wanted[line["change"]]), line, earlier=earlier[-2:])
            elif line["code"] in (400, 403, 404):
                self.check(24, "a refused membership is not made", not made, line, made=made)
        for (room_id, user), events in lines.items():
            room = self.rooms[room_id]
            for _, membership, _, name in events:
                if membership == "ban" and "spammer" not in user and not any(it[1] != "ban" and room.precedes(name, it[3]) or it[1] == "leave" and it[2] != user and not room.precedes(it[3], name) for it in events):
                    self.check(142, "a ban that nobody has lifted stands", room.events[room.state[MEMBER, user]]["item"][3] == "ban", f"{room_id} {name}")
        changes = defaultdict(list)
        for line in self.of("member"):
            changes[line["room"], line["target"]].append(line)
        sends = [it for it in self.of("send") if it["room"] in self.rooms]
        for line in [it for it in sends if it["code"] == 200]:
            user, room = f"@{line['user'][0]}:{self.servers[line['server']]['name']}", self.rooms[line["room"]]
            if line["user"][0] == "b" and (event := room.events.get(line["event"])):
                for ban in changes[line["room"], user]:
                    if ban["change"] == "ban" and ban["code"] == 200 and ban["server"] == line["server"] and ban["t1"] < event["at"]:
                        is_lifted = any(it["change"] in ("unban", "kick") and it["code"] != 403 and ban["t0"] - 60 < it["t1"] and it["t0"] < line["t1"] for it in changes[line["room"], user])
                        self.check(28, "a server obeys the ban that it acknowledged", is_lifted or self.lost_disk(line["server"], ban["t1"], line["t1"]), line, ban=ban["t1"])
        for line in sends:
            user, room = self.user_id(line["user"]), self.rooms[line["room"]]
            asked = [it for it in changes[line["room"], user] if it["user"] == line["user"] and it["t0"] <= line["t1"]][-1:]
            if asked and asked[0]["change"] == "join" and asked[0]["code"] == 200 and asked[0]["t1"] <= line["t0"] and not self.lost_disk(line["server"], asked[0]["t0"], line["t1"]):
                joins = [it for it in sorted(lines[line["room"], user]) if it[1] == "join" and it[0] <= asked[0]["t1"]][-1:]
                is_removed = any(it[1] != "join" and it[2] != user and it[1] != "invite" and it[0] <= line["t1"] and not (joins and room.precedes(it[3], joins[0][3])) for it in lines[line["room"], user])
                self.check(50, "a user who has joined may talk", line["code"] not in (403, 404) or is_removed
                           or self.membership_may_be_back(line["room"], user, line["t1"], "leave", "invite"), line, joined=asked[0]["t1"])
        for line in self.of("member"):
            if line["change"] == "join" and line["user"][0] == "c" and line["room"] in self.rooms:
                last = [it for it in sorted(lines[line["room"], line["target"]]) if it[0] <= line["t0"]][-1:]
                is_refused = line["code"] in (403, 404) and last and last[0][1] == "invite"
                self.check(148, "an invited user's join is not refused", not is_refused or self.forgot_invite(last[0][3], line) or self.invite_was_lost_here(line), line, invite=last)
        self.counts["28: a server obeys the ban that it acknowledged"] += sum(it["code"] == 403 and it["user"][0] == "b" for it in self.of("send"))

    def check_redactions(self) -> None:
        erased: dict[tuple[str, str], tuple[Any, ...]] = {}
        for line in self.of("redact", good=True):
            if line["event"] in self.rooms[line["room"]].events and (line["server"], line["room"]) not in self.memberships:  # a member obeys once its feed has it
                place = (line["server"], line["target"])
                erased[place] = min(erased.get(place, (NEVER,)), (line["t1"], "acknowledged"))
        targets = {it["target"] for it in self.of("redact")}
        for line, _, items in self.seen:
            for name, kind, _, value in items:
                if name in targets and not value and kind == MESSAGE and line["kind"] not in ("timeline", "messages"):  # those also give copies that only lack their content
                    place = (line["server"], name)
                    erased[place] = min(erased.get(place, (NEVER,)), (line["t1"], "shown"))
        obeyed = {event["item"][3] for room in self.rooms.values() for event in room.events.values() if event["item"][1] == REDACTION and event["status"] == "accepted"}
        sound = {it["redaction"] for it in self.of("moderator") if self.rooms[it["room"]].precedes(it["redaction"], it["removal"])}
        obeyed -= {event["item"][3] for room in self.rooms.values() for name, event in room.events.items() if event["sender"][1] == "m" and name not in sound}
        for line, room, items in self.seen:
            for name, _, _, value in items:
                if name in obeyed:
                    if (since := erased.get((line["server"], name), (NEVER,)))[0] <= line["t0"]:
                        self.check(17, f"a redaction that is {since[1]} stays obeyed", not value, line, target=name, erased=since)
                    if line["t0"] > self.end and not (line["server"][0] == "V" and line["kind"] == "export"):
                        self.check(17, "redactions are obeyed everywhere in the end", not value, line, target=name)
        words = {f"words-{it['txn']}." for it in self.of("send", good=True) if it["event"] in obeyed}
        words |= {it["text"] for it in self.of("note", good=True) if it["event"] in obeyed}
        for line in [it for it in self.of("disk") if it["server"][0] != "V"]:
            self.counts["17: redacted words are on no disk"] += len(words) - 1
            self.check(17, "redacted words are on no disk", not (left := words & set(line["words"])), line, left=sorted(left)[:4], count=len(left))

    def check_victims(self) -> None:
        removals = {}
        for room_id, room in self.rooms.items():
            for user, names in list(room.lines.items()):
                if user.startswith("@v") and (entry := room.state.get((MEMBER, user))) and room.events[entry]["sender"] != user:
                    removals[room_id, user] = entry
        for line in self.of("moderator"):
            room = self.rooms[line["room"]]
            if line["removal"] in room.events and line["ban"] in room.events:
                entry = room.events.get(room.state.get((MEMBER, line["spammer"])))
                self.check(81, "a former moderator's ban stands", entry and entry["item"][3] == "ban", line)
                self.check(81, "a former moderator's ban is renewed", any(room.events[it]["sender"] != line["moderator"] for it in room.lines[line["spammer"]]), line, descends=room.precedes(line["ban"], line["removal"]))
                removals |= {(line["room"], line["moderator"]): line["removal"]} if line["how"] != "demote" else {}
        held = self.first_held()
        for line in self.of("victim", good=True):
            if line["change"] in ("ban", "leave"):
                times = held[line["server"], line["room"]]
                times[line["event"]] = min(times.get(line["event"], NEVER), line["t1"]) if (line["server"], line["room"]) not in self.memberships else times.get(line["event"], NEVER)

        def since(line: Line, room: str, user: str) -> float:
            return held[line["server"], room].get(removals[room, user], NEVER) if (room, user) in removals else NEVER
        for line in self.of("victim"):
            if line["change"] == "send" and since(line, line["room"], line["target"]) < line["t0"]:
                self.check(28, "a server refuses a user whose removal it has shown", line["code"] != 200, line, since=since(line, line["room"], line["target"]))
        for line in self.of("entry", good=True):
            if since(line, line["room"], line["key"]) < line["t0"]:
                role, removal = "member" if line["member"] else "resident", removals[line["room"], line["key"]]
                self.check(30 if line["member"] else 28, f"a removal that a {role} has shown stays", [it[0] for it in line["items"]] == [removal], line, got=line["items"], since=since(line, line["room"], line["key"]), removal=removal)
        for line, room_id, items in self.seen:
            if room_id not in self.rooms:
                continue
            room = self.rooms[room_id]
            for name, kind, _, _ in items if line["kind"] in ("timeline", "messages", "sync", "scroll") else ():
                if kind == MESSAGE and name in room.events and since(line, room_id, user := room.events[name]["sender"]) < line["t0"]:
                    role = "member" if (line["server"], room_id) in self.memberships else "resident"
                    what = "stream" if line["kind"] in ("timeline", "sync") else "history"
                    self.check(80, f"a {role}'s {what} shows nothing that evades a removal", room.precedes(name, removals[room_id, user]), line, room_id=room_id, event=name, since=since(line, room_id, user))
        for line in self.of("messages", "scroll", good=True):
            if line.get("final") and line["room"] in self.rooms:
                room = self.rooms[line["room"]]
                shown = {it[0] for it in line["items"]}
                for name, event in room.events.items():
                    if event["item"][1] == MESSAGE and event["status"] == "accepted" and room.precedes(name, removals.get((line["room"], event["sender"]))):
                        self.check(47, "what was said before a removal stays shown", name in shown, line, event=name)

    def check_visibility(self) -> None:
        """Nobody reads what was said after their last stay, nor under `joined` what was said between two."""
        done = set()
        for line, room_id, items in self.seen:
            if room_id not in self.rooms:
                continue
            room, user = self.rooms[room_id], line.get("user", "op")
            for name, kind, _, value in items if user[0] in "bc" else ():
                if kind == MESSAGE and value and name in room.events and (user, name) not in done:
                    done.add((user, name))
                    has_joined_since = any(room.events[it]["item"][3] == "join" and room.events[it]["at"] <= line["t1"] and not room.precedes(it, name) for it in room.lines[self.user_id(user)])
                    is_excused = self.was_removed(line | {"room": room_id}) or self.lost_disk(line["server"], line["t1"], NEVER)
                    may_read = has_joined_since and room_id not in self.hidden or "join" in self.memberships_before(room_id, name, user)
                    times = [room.events[name]["at"]] + [line["t1"]] * (room_id not in self.hidden)
                    self.check(150, "users read only what they may", is_excused or may_read
                               or any(self.membership_may_be_back(room_id, self.user_id(user), at, "join") for at in times)
                               or self.read_under_an_uncopied_join(line, room_id), line, room_id=room_id, event=name)
