"""A whole run: the loads and faults, the last reads, and the offline truth."""

from __future__ import annotations

import argparse
import json
import subprocess
import time
import traceback
from functools import partial
from pathlib import Path
from typing import Any

from .clients import Home, User, event_id, item
from .cluster import API, query
from .faults import FAULTS, Faults
from .loads import LOADS, Loads
from .record import MEMBER, Line


class Run(Loads, Faults):
    def play(self) -> None:
        self.set_up()
        faults, loads, calm = self.args.faults, self.args.loads, self.calm
        writers, readers = [], []
        secrets: dict[Home, tuple[list[str], list[str]]] = {server: ([], []) for server in self.everybody}
        self.cluster.note("load begins")
        for n, server in enumerate(self.servers):
            readers += [self.spawn(self.listen, user, limit, (n + limit) % 2, until=self.over) for user, limit in ((server.a, 500), (server.b, 5), (server.c, 50))]
            writers.append(self.spawn(self.watch, server, until=calm))
            plan: list[tuple[Any, ...]] = [("talk", self.talk, server.a), ("talk", self.talk, server.op), ("registers", self.registers, server.a), ("redact", self.redact, server),
                    ("churn", self.churn, server.b), ("moderate", self.moderate, server), ("private", self.private_rooms, server.c),
                    ("pages", self.pages, server), ("notes", self.notes, server.a), ("accounts", self.accounts, server, *secrets[server])]
            writers += [self.spawn(*rest, until=calm) for name, *rest in plan if name in loads]
        for server in self.visitors if "visitors" in loads else ():
            readers.append(self.spawn(self.listen, server.b, 50, server.number % 2, until=self.over))
            writers.append(self.spawn(self.churn, server.b, until=calm))
        writers += [self.spawn(work, until=calm) for name, work in (("promote", self.promote), ("kill-many", self.kill_many)) if name in faults]
        plan = [("levels", self.levels_load), ("bursts", self.bursts), ("creation", self.creation)] + [("victims", self.victims), ("moderators", self.moderators)] * 4
        writers += [self.spawn(work, until=calm) for name, work in plan if name in loads]
        lanes: list[tuple[Any, ...]] = [(self.process_fault, [it for it in faults if it in FAULTS[:3]])] * 2 + [(self.network_fault, [it for it in faults if it in FAULTS[3:6]])]
        lanes *= self.args.lanes
        lanes += [(self.disk_fault, self.replicas, ["old", "empty"] * ("replica-disk" in faults))] * (1 + ("copies=2" in self.args.set))
        lanes += [(self.disk_fault, group, [it.split("-")[1] for it in faults if it.startswith(name)]) for name, group in (("lone", self.lones), ("member", self.members))]
        lanes += [(self.clock_fault, self.targets[n::3] * ("clock-step" in faults)) for n in range(3)]
        lanes.append((self.slow_disk_fault, self.targets * ("slow-disk" in faults)))
        writers += [self.spawn(self.lead_fault, until=calm)] if "lead" in faults and self.args.share_rounds else []
        writers += [self.spawn(*lane, until=calm) for lane in lanes if lane[-1]]
        writers += [self.spawn(self.upgrade)] if self.args.upgrade_from else []
        time.sleep(self.args.seconds)
        calm.set()
        for thread in writers:
            thread.join()
        calmed = self.cluster.note("calm")["t0"]
        time.sleep(self.args.quiet)  # a request would load an idle room, and so hide that it has stayed behind
        self.each(lambda room: self.each(lambda server: server.op.present(room, first=self.args.quiet >= 40), self.servers), self.rooms)
        self.converge(120)
        self.await_failed_joins(calmed + self.args.quiet + 120)
        last = [(server.a, room, self.txn()) for server in self.servers for room in self.rooms[:3]]
        self.each(lambda it: self.persist(lambda: it[0].send(*it[1:]), 20), last)
        self.converge(20)
        time.sleep(8)
        self.over.set()
        for thread in readers:
            thread.join()
        self.cluster.note("end")
        self.each(lambda server: self.read_all(server, *secrets[server]), self.everybody)
        self.each(self.truth, self.rooms + list(self.private))

    def converge(self, seconds: float) -> None:
        deadline, open_rooms = time.monotonic() + seconds, list(self.rooms)

        def agrees(room: str) -> bool:
            lines = [server.op.present(room)[0] for server in self.servers]
            is_calm = all(it["code"] == 200 and it["caught_up"] and not any((it["member"] or {}).get(key) for key in ("stale", "has_gap", "unconfirmed")) for it in lines)
            return is_calm and len({tuple(sorted(it["heads"])) for it in lines}) == 1
        while (open_rooms := [room for room, good in zip(open_rooms, self.each(agrees, open_rooms)) if not good]) and time.monotonic() < deadline:
            time.sleep(2)
        self.cluster.note("converged", open=open_rooms, seconds=seconds)

    def await_failed_joins(self, deadline: float) -> None:
        """A client's join that has failed, although a contact took it, has the same two minutes to bring its room."""
        users = {user.label: user for server in self.everybody for user in (server.b, server.c)}
        last = {(it["user"], it["room"]): it for it in list(self.cluster.record)
                if it["kind"] == "member" and it["change"] in ("join", "leave") and "status" not in it and it["code"] in (200, 502, 503, 504, "silent")}

        def is_awaited(user: User, room: str) -> bool:
            entries = [it.op.call(room, "entry" + query(type=MEMBER, state_key=user.id, inline="false"))[1].get("event") for it in self.servers]
            return any(it and it["content"].get("membership") == "join" for it in entries) and room not in (user.joined_rooms()["rooms"] or ())
        awaited = [(users[user], room) for (user, room), it in last.items() if user in users and it["change"] == "join" and it["code"] != 200]
        while (awaited := [it for it in awaited if is_awaited(*it)]) and self.cluster.now() < deadline:
            time.sleep(2)

    def read_all(self, server: Home, tokens: list[str], aliases: list[str]) -> None:
        self.read_accounts(server, tokens, aliases)
        for user in server.a, server.b, server.c:
            user.sync(500, (server.number - 1 + {"a": 500, "b": 5, "c": 50}[user.name]) % 2, 0)
            for room in self.persist(partial(user.joined_rooms, final=True), 5)["rooms"] or ():
                self.persist(partial(user.state, room, final=True), 5)
                self.persist(partial(user.scroll, room, final=True), 5)
        for room in self.rooms if server in self.servers else ():
            while server.op.timeline(room)["since"] != server.op.tokens[room]:
                pass
            server.op.export_more(room)
            server.op.entries(room)
            server.op.messages(room, final=True)
        for room in self.rooms + list(self.private):
            server.op.present(room, final=True)
        call, answer = server.call("GET", f"{API}/status")
        self.cluster.note("status", call, status=answer)

    def truth(self, room: str) -> None:
        """The residents' exports, and the offline resolution of them all."""
        machines = {it.name: it.machine for it in self.everybody}
        events: dict[str, Line] = {}
        for server in self.everybody:
            call, data = server.op.call(room, "export", raw=True)
            found = {event_id(event, self.versions[room]): event for event in map(json.loads, data.splitlines() if call["code"] == 200 else ())}
            self.cluster.note("export", call, room=room, items=[item(event, name) for name, event in found.items()])
            if server in self.visitors:  # a removed server may have events that nobody takes
                continue
            events |= {name: event for name, event in found.items() if name not in events or len(event["content"]) > len(events[name]["content"])}

        def resolve(*options: str) -> list[Line]:
            done = subprocess.run([self.cluster.program, "resolve", "-", "--unverified", "--json", "--threads", "1", *options],
                                  input="".join(json.dumps(it) + "\n" for it in events.values()), text=True, capture_output=True, check=False)
            return [json.loads(line) for line in done.stdout.splitlines()] or [{}]
        answers, final = {it.get("event_id"): it for it in resolve("--all")}, resolve("--with-state")[0]
        self.cluster.note("truth", room=room, heads=final.get("heads"), state_hash=final.get("state_hash"), state=final.get("state", []), events={
            name: {"item": item(it, name), "sender": it["sender"], "prev": it["prev_events"], "auth": it["auth_events"], "reason": it["content"].get("reason"), "hash": it["hashes"]["sha256"][:12],
                   "at": machines[it["sender"].split(":", 1)[1]].true_time(it["origin_server_ts"], self.cluster.began), "ts": it["origin_server_ts"],
                   **{key: answers.get(name, {}).get(key) for key in ("status", "state_hash")}}
            for name, it in events.items()})

    def search_disks(self) -> None:
        for server in self.servers:
            done = subprocess.run(["grep", "-rhoa", r"words-t[0-9]*\.", server.data], capture_output=True, check=False, text=True)
            self.cluster.note("disk", server=server.label, words=sorted(set(done.stdout.split())))
            for line in (self.args.out / "logs" / f"{server.label}.log").read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.cluster.note("exit", server=server.label, status=line[:400])


def some_of(known: list[str], text: str) -> list[str]:
    names = text.split(",") if text else []
    if unknown := set(names) - set(known):
        raise argparse.ArgumentTypeError(f"there is no {unknown.pop()}")
    return names


def add_options(parser: argparse._ArgumentGroup) -> None:
    parser.add_argument("--rooms", type=int, default=12, help="with more than 64, rooms are unloaded on the default settings")
    parser.add_argument("--keep-loaded", action="store_true", help="leave the settings for unloading alone")
    parser.add_argument("--replica-members", action="store_true", help="the replicas are only members of the rooms that others make")
    parser.add_argument("--crowd", type=int, default=0, help="so many users in the first room, and the default for notaries_from_entries")
    parser.add_argument("--slow-disk", action="store_true", help="make every fsync slow")
    parser.add_argument("--lanes", type=int, default=1, help="how many times as many kills, pauses and cuts go on at once")
    parser.add_argument("--quiet", type=int, default=0, help="seconds without requests after the faults. With 40, all must then agree at once")
    parser.add_argument("--skew", type=int, default=0, help="each server's clock is wrong by up to so many seconds")
    parser.add_argument("--upgrade-from", type=Path, metavar="FOLDER", help="the servers start on the roomstate in this folder, and are upgraded during the faults")
    parser.add_argument("--focus", default="RSMDV", help="the first letters of the servers that are killed, paused and cut off")
    parser.add_argument("--longest", type=int, default=45, help="the seconds of the longest kill, pause or cut")
    parser.add_argument("--pace", type=float, default=1, help="how many times as fast the writers are")
    parser.add_argument("--set", action="append", default=[], help="a setting for all servers")
    parser.add_argument("--faults", type=partial(some_of, FAULTS), default=FAULTS, help=",".join(FAULTS))
    parser.add_argument("--loads", type=partial(some_of, LOADS), default=LOADS, help=",".join(LOADS))


def record(options: argparse.Namespace, folder: Path) -> None:
    args = argparse.Namespace(**vars(options) | {"out": folder})
    (args.out / "logs").mkdir(parents=True)
    run = Run(args)
    try:
        run.play()
        run.search_disks()
    except Exception:  # noqa: BLE001 (the judge fails the run)
        run.cluster.note("checker error", error=traceback.format_exc())
        traceback.print_exc()
    finally:
        for server in run.everybody:
            server.stop()
        (args.out / "record.jsonl").write_text("".join(json.dumps(line) + "\n" for line in list(run.cluster.record)))
