"""The servers and rooms of a run, and the steps that its loads and faults share."""

from __future__ import annotations

import argparse
import random
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .clients import NUMBERS, Home, User
from .cluster import Cluster
from .record import IN_DOUBT, Line


class Stage:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.rng, self.calm, self.over = args, random.Random(args.seed), threading.Event(), threading.Event()
        self.cluster = cluster = Cluster(args.bin, args.out)
        self.replicas = [Home(cluster, f"R{n}", "replica") for n in (1, 2, 3)]
        self.lones = [Home(cluster, f"S{n}", "lone") for n in (1, 2, 3)]
        self.members = [Home(cluster, "M1", "member"), Home(cluster, "M2", "member"), Home(cluster, "D1", "default")]
        self.residents, self.servers = self.replicas + self.lones, self.replicas + self.lones + self.members
        self.visitors = [Home(cluster, "V1", "lone"), Home(cluster, "V2", "member"), Home(cluster, "V3", "default")]  # in a room only while `b` is
        self.everybody = self.servers + self.visitors
        self.targets = [it for it in self.everybody if it.label[0] in args.focus]
        for server in self.everybody:
            server.flags += ["--set=threads=2", *(f"--set={it}" for it in args.set)]
            if args.slow_disk:
                server.machine.add_jitter()
            if args.skew:
                server.machine.set_skew(self.rng.randint(-args.skew, args.skew))
            if args.upgrade_from:
                server.program = args.upgrade_from.resolve() / "roomstate"
            if args.rooms <= 64 and not args.keep_loaded:
                server.flags += ["--set=limits.rooms_kept_loaded=2", "--set=limits.idle_room_ms=1500"]
        for server in self.replicas:
            server.flags += [f"--replica={it.name}" for it in self.replicas]
            if args.replica_members:
                server.witnesses = self.lones
                server.flags += [f"--witness={it.name}" for it in self.lones] + ["--threshold=1"]
        for server in self.members[:2] + self.visitors[1:2]:
            server.witnesses = self.replicas[:2] + self.lones[:2]
            server.flags += [f"--witness={it.name}" for it in server.witnesses] + ["--threshold=2"]
        for server in () if args.crowd else (self.members[2], self.visitors[2]):
            server.flags.append("--set=witnesses.notaries_from_entries=8")
        self.level_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        self.further_levels: dict[str, dict[str, int]] = defaultdict(dict)
        self.rooms: list[str] = []
        self.private: dict[str, User] = {}
        self.versions: dict[str, int] = {}
        self.makers: dict[str, Home] = {}
        self.said: list[Line] = []
        self.removed: list[tuple[str, str]] = []

    # Shared steps

    def spawn(self, work: Callable[..., Any], *arguments: Any, until: threading.Event | None = None) -> threading.Thread:
        rng = random.Random(self.rng.random())

        def loop() -> None:
            while not (until and until.is_set()):
                try:
                    work(rng, *arguments)
                except Exception:  # noqa: BLE001 (the judge fails the run)
                    self.cluster.note("checker error", error=traceback.format_exc())
                    time.sleep(1)
                if not until:
                    return
        (thread := threading.Thread(target=loop, daemon=True)).start()
        return thread

    def persist(self, ask: Callable[..., Line], seconds: float = 60) -> Line:
        deadline = time.monotonic() + seconds
        while (line := ask())["code"] in (*IN_DOUBT, 401) and time.monotonic() < deadline:
            time.sleep(0.4)
        return line

    def insist(self, ask: Callable[..., Line]) -> Line:
        if (line := self.persist(ask))["code"] != 200:
            raise RuntimeError(f"the set-up failed: {line}")
        return line

    def each(self, work: Callable[..., Any], things: Iterable[Any]) -> list[Any]:
        with ThreadPoolExecutor(12) as pool:
            return list(pool.map(work, things))

    def txn(self) -> str:
        return f"t{next(NUMBERS)}"

    def room(self, rng: random.Random) -> str:
        return rng.choices(self.rooms, [1 / (n + 1) ** 1.6 for n in range(len(self.rooms))])[0]

    def rest(self, rng: random.Random, most: float) -> None:
        self.calm.wait(rng.uniform(0, most) / self.args.pace)

    def until_of(self, server: Home, room: str) -> str:
        if self.args.replica_members and server.role == "replica" and self.makers[room].role == "lone":
            return "verified"
        return {"M1": "verified", "M2": "whole_state", "D1": "verified"}.get(server.label, "resident")

    # Set-up

    def set_up(self) -> None:
        self.each(lambda it: it.start(), self.everybody)
        self.each(lambda it: it.wait(), self.everybody)
        self.each(lambda it: [self.insist(user.enter) for user in (it.a, it.b, it.c)], self.everybody)
        plans = [(self.residents[(n * 2 + n // 3 + 3 * self.args.replica_members) % 6], self.rng.choice((10, 11, 12, 12, 12)) if n else 12, self.args.crowd * (n == 0)) for n in range(self.args.rooms)]
        self.rooms = self.each(lambda plan: self.make_room(*plan), plans)
        self.cluster.note("set up", rooms=self.rooms, began=self.cluster.began, versions=self.versions, makers={room: it.label for room, it in self.makers.items()},
                          servers={it.label: {"name": it.name, "role": it.role, "skew": it.machine.skew, "witnesses": [w.label for w in it.witnesses]} for it in self.everybody})

    def levels(self, maker: Home, version: int) -> Line:
        users = {user.id: 50 for it in self.servers for user in (it.a, it.op) if user is not maker.a}
        return {"users": users | ({maker.a.id: 100} if version < 12 else {})}

    def make_room(self, maker: Home, version: int, crowd: int) -> str:
        def create() -> Line:
            body = {"preset": "public_chat", "room_version": str(version), "power_level_content_override": self.levels(maker, version)}
            call, answer = maker.a.call("POST", "createRoom", body)
            return maker.a.note("create", call, room=answer.get("room_id"))
        room = self.insist(create)["room"]
        self.versions[room], self.makers[room] = version, maker
        for server in [maker] + [it for it in self.lones + self.replicas + self.members if it is not maker]:
            self.enter_room(server, room, crowd)
        return room

    def enter_room(self, server: Home, room: str, crowd: int) -> None:
        maker = self.makers[room]
        if server is maker or server.role == "replica" and (maker.role == "replica" or server.label != "R1" and not self.args.replica_members):
            def enter() -> Line:
                call = server.op.call(room, "membership", {"user_id": server.user, "membership": "join"})[0]
                return call | {"code": 503} if call["code"] in (403, 404) else call
            self.insist(enter)
        else:
            if server is self.members[0]:
                lone = self.lones[0]
                self.each(lambda n: self.insist(lambda: lone.op.call(room, "membership", {"user_id": f"@u{n}:{lone.name}", "membership": "join"})[0]), range(crowd))
                time.sleep(10 if crowd else 1.5)
            via = self.lones[2] if server in self.members and maker is not self.lones[2] else self.replicas[2] if server in self.members else maker
            self.insist(lambda: server.op.join(room, [via], self.until_of(server, room)))
        self.insist(lambda: server.a.member(room, "join", via=maker.name))
        self.persist(lambda: server.op.timeline(room))
