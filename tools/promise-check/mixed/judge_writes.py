"""Checks of what was acknowledged or refused."""

from __future__ import annotations

import json
from collections import defaultdict

from .excuses import Excuses
from .record import MESSAGE, NEVER, NOTE, REGISTER, Line


class Writes(Excuses):
    def check_saved(self) -> None:
        exports: dict[str, dict[str, Line]] = defaultdict(dict)
        for line in self.of("export", good=True):
            if line["server"][0] != "V":
                exports[line["room"]][line["server"]] = {it[0]: it for it in line["items"]}
        targets = {it["target"] for it in self.of("redact")}
        for line in self.of("send", "redact", "put", "member", "levels", "note", "victim", good=True):
            if not (name := line.get("event")) or line["room"] not in self.rooms or self.was_removed(line):
                continue
            if name not in self.rooms[line["room"]].events and not self.was_member(line) and self.lost_disk(line["server"], line["t1"], NEVER):
                self.counts["(acknowledged without copies, and lost with the disk)"] += 1
                continue
            holders = exports[line["room"]] if line["room"] in self.setup["rooms"] else {"anybody": self.rooms[line["room"]].events}
            self.check(9, "acknowledged events are on all residents", not (lacking := [label for label, it in holders.items() if name not in it]), line, lacking=lacking)
        for line, room, items in self.seen:
            for name, kind, _, value in items:
                if kind in (MESSAGE, NOTE) and name and name not in targets and not (room in self.hidden and line["kind"] == "export"):
                    self.check(16, "messages keep their content", value, line, event=name, room_id=room)

    def check_retries(self) -> None:
        attempts = defaultdict(list)
        made: dict[str, set[str]] = defaultdict(set)
        for line in self.lines:
            if line.get("txn"):
                attempts[line["txn"]].append(line)
                made[line["txn"]] |= {line["event"]} if line["code"] == 200 else set()
        for known in self.rooms.values():
            for name, event in known.events.items():
                if "spammer" in (event["item"][2] or "") and event["sender"][1] != "m":  # a renewed ban keeps its reason
                    continue
                made[event["reason"] or str(event["item"][3])[6:-1]].add(name)
        for txn, lines in attempts.items():
            room = self.rooms.get(lines[0]["room"])
            kept = {it for it in made[txn] if room and it in room.events}
            self.check(15, "one event for a transaction", len(kept if self.lost_disk(lines[0]["server"], lines[0]["t1"], lines[-1]["t1"]) else made[txn]) <= 1,
                       lines[0], attempts=[(it["t0"], it["code"], it["event"]) for it in lines if it["code"] != "down"][-5:], made=made[txn])
            codes = [it["code"] for it in lines]
            if all(code in (400, 401, 403, 404, "down") for code in codes):
                self.check(93, "a refused request has no effect", not kept or self.refusal_names_its_event(lines[-1], kept), lines[-1])
            elif codes[-1] in (400, 403, 404):
                is_accepted = room and any(room.events[it]["status"] == "accepted" for it in kept)
                self.check(15, "a retry is not refused if its event is in the room", not is_accepted or self.forgot_room(lines[-1]["server"], lines[0]["t0"], lines[-1]), lines[-1], codes=codes[:1] + codes[-3:], first=lines[0]["t0"], made=kept)

    def check_refusals(self) -> None:
        began = self.of("load begins")[0]["t0"]
        for line in self.lines:
            code, kind, local = line.get("code"), line["kind"], line.get("user", "").split("@")[0]
            if code in (None, "down", "silent") or kind in ("logged out", "export") or line["t0"] < began:
                continue
            if code in (429, 503):
                self.check(6, "429 and 503 have Retry-After", line["retry_after"], line)
                continue
            in_repair = any(it["servers"] == [line["server"]] and it["t0"] <= line["t1"] and line["t0"] <= it["t1"] and it["what"] == "empty"
                            for it in self.disks) and self.servers[line["server"]]["role"] != "replica"
            is_expected = (code == 200 or in_repair or code == 401 and (kind in ("whoami", "logout") or self.lost_disk(line["server"], -1, line["t1"]) or any(
                it["servers"] == [line["server"]] and it["t0"] < line["t1"] and self.servers[line["server"]]["role"] != "replica" for it in self.disks))
                or code == 404 and kind in ("get", "resolve", "unalias", "state at", "redact", "event") or code == 409 and kind == "state at"
                or code == 403 and (local in "bc" or kind in ("member", "victim") or "would undo" in line["error"]) or code == 404 and kind == "more export" or code == 502 and kind in ("member", "join")
                or code == 400 and line.get("filling") and "expired" in line["error"] or self.contacts_forgot_room(line) or self.invite_was_lost_here(line) or self.invite_was_declined(line)
                or kind == "present" and (line["room"] not in self.setup["rooms"] or line["server"][0] == "V"))
            self.check(6, "no other errors" + ("" if is_expected else f": {kind} {code} {json.loads(line['error']).get('error', '')[:40] if line['error'].endswith('}') else ''}"), is_expected, line)

    def check_own_writes(self) -> None:
        written = defaultdict(list)
        acknowledged: dict[tuple[str, str], float] = {}
        read: dict[tuple[str, str, str], list[tuple[float, int]]] = defaultdict(list)
        for line in self.of("send", good=True):
            acknowledged.setdefault((line["server"], line["event"]), line["t1"])
        for line in self.of("event", "state at"):
            if (at := acknowledged.get((line["server"], line["event"]), NEVER)) <= line["t0"] and not self.lost_disk(line["server"], at, line["t1"]):
                self.check(2, "a server does not deny what it acknowledged", line["code"] not in (404, 409), line, acknowledged=at)
        sent = defaultdict(list)
        for line in self.of("send", "scroll", good=True):
            if line["kind"] == "send":
                sent[line["user"], line["room"]].append(line)
            elif not line["start"] and not line.get("final") and (last := sent[line["user"], line["room"]][-1:]):
                event = self.rooms[line["room"]].events.get(last[0]["event"])
                if event and event["at"] > last[0]["t0"] - 0.1 and all(self.rooms[line["room"]].events.get(it[0], event)["at"] < event["at"] for it in line["items"]):
                    has_it = any(it[0] == last[0]["event"] for it in line["items"])
                    self.check(47, "the newest page has one's own message", has_it or self.page_is_filled_by_a_heal(line, last[0]), line, sent=last[0]["t1"])
        for line in self.of("put", good=True):
            if line["event"] in self.rooms[line["room"]].events:
                written[line["server"], line["room"], line["key"]].append((line["t1"], line["n"]))
        for line in self.of("get", "state", "entry"):
            if line["code"] not in (200, 404) or line.get("type", REGISTER) != REGISTER or line["code"] == 404 and line["kind"] != "get":
                continue
            values = {it[2]: it for it in line["items"] if it[1] == REGISTER}
            role = "member" if (line["server"], line["room"]) in self.memberships else "resident"
            for key in [line["key"]] if "key" in line else self.servers:
                place, (name, _, _, n) = (line["server"], line["room"], key), values.get(key, [None, None, None, 0])
                if line["kind"] != "entry" or role == "resident":
                    for what, earlier in ("read your writes", written[place]), ("reads do not go back", read[place]):
                        if wanted := max((it[::-1] for it in earlier if it[0] <= line["t0"]), default=None):
                            self.check(19, f"{what}, on a {role}", n >= wanted[0], line, register=key, got=n, wanted=wanted)
                if line["room"] in self.rooms and name in self.rooms[line["room"]].events:
                    read[place].append((line["t1"], n))
        for (server, room, key), writes in filter(lambda it: it[1], written.items()):
            entry = self.rooms[room].events.get(self.rooms[room].state.get((REGISTER, key)))
            self.check(9, "the last acknowledged write stands", entry and entry["item"][3] >= writes[-1][1], f"{server} {room} {writes[-1]} {entry}")

    def check_accounts(self) -> None:
        for make, end, read, gone in ("login", "logout", "whoami", 401), ("alias", "unalias", "resolve", 404):
            made, ends = {it["token"]: it for it in self.of(make, good=True)}, defaultdict(list)
            for line in self.of(end):
                ends[line["token"]].append(line)
            for line in self.of(read):
                if line["code"] not in (200, gone) or not (making := made.get(line["token"])) or making["t1"] > line["t0"]:
                    continue
                if done := [it for it in ends[line["token"]] if it["code"] in (200, gone) and it["t1"] <= line["t0"]]:
                    self.check(146, f"an acknowledged {end} lasts", line["code"] == gone or read == "resolve" and self.lost_disk(line["server"], done[0]["t1"], line["t1"]), line, done=done[0])
                elif not any(it["t0"] <= line["t1"] for it in ends[line["token"]]):
                    had_loss = self.servers[line["server"]]["role"] != "replica" and any(it["servers"] == [line["server"]] and making["t0"] < it["t1"] and it["t0"] < line["t1"] for it in self.disks)
                    self.check(48, f"an acknowledged {make} lasts", line["code"] == 200 or had_loss, line, made=making["t1"])
