"""The faults, and what the operator does after a lost disk."""

from __future__ import annotations

import random
import shutil
import signal
import subprocess
import threading
import time

from .clients import Home
from .cluster import API
from .record import Line
from .stage import Stage

FAULTS = ["kill", "restart", "pause", "cut", "one-way", "loss", "replica-disk", "lone-old", "lone-empty", "member-old", "member-empty", "promote", "kill-many", "stumble", "clock-step", "slow-disk"]


class Faults(Stage):
    def fault(self, what: str, server: Home) -> Line:
        return self.cluster.note("fault", what=what, servers=[server.label])

    def start(self, rng: random.Random, server: Home) -> None:
        """With the fault `stumble`, a server is often killed again while it starts or catches up."""
        server.start()
        while "stumble" in self.args.faults and rng.random() < 0.5:
            time.sleep(rng.uniform(0.02, 0.8))
            server.stop()
            server.start()

    def process_fault(self, rng: random.Random, kinds: list[str]) -> None:
        self.calm.wait(rng.uniform(1, 8))
        server, what = rng.choice(self.targets), rng.choice(kinds)
        if self.calm.is_set() or not server.busy.acquire(False):
            return
        line = self.fault(what, server)
        server.send_signal(signal.SIGSTOP) if what == "pause" else server.stop(signal.SIGKILL if what == "kill" else signal.SIGTERM)
        self.calm.wait(rng.choice((0.1, 1, 3, 7, 12, 12, self.args.longest)) * rng.uniform(0.7, 1.1))
        server.send_signal(signal.SIGCONT) if what == "pause" else self.start(rng, server)
        server.wait("/health")
        line["t1"] = self.cluster.now()
        server.busy.release()

    def network_fault(self, rng: random.Random, kinds: list[str]) -> None:
        if self.calm.wait(rng.uniform(3, 14)):
            return
        what, side = rng.choice(kinds), rng.sample(self.targets, min(len(self.targets) // 2, rng.choice((1, 2, 3, 4, 6))))
        others = [it for it in self.everybody if it not in side]
        others = rng.sample(others, rng.choice((len(others), len(others), 2)))
        if what == "one-way" and rng.random() < 0.5:
            side, others = others, side
        match = {"loss": "numgen random mod 100 < 15", "one-way": rng.choice(("", "th dport 8448", "th dport 8448"))}.get(what, "")
        with self.cluster.cut(what, side, others, what != "one-way", match):
            self.calm.wait(rng.choice((3, 8, 15, 15, self.args.longest)))

    def clock_fault(self, rng: random.Random, servers: list[Home]) -> None:
        """A clock jumps forwards or backwards, and is later corrected."""
        server, seconds, duration = rng.choice(servers), rng.choice((3, 20, 90, 300, 3600)) * rng.choice((-1, 1)), rng.choice((3, 10, 25, 70))
        if self.calm.wait(rng.uniform(1, 8)):
            return
        began = self.cluster.now()
        if server.machine.step_clock(began, duration, seconds):
            line = self.cluster.note("fault", what="clock-step", servers=[server.label], seconds=seconds, t0=began)
            self.calm.wait(duration)
            server.machine.correct_clock()
            line["t1"] = self.cluster.now()

    def slow_disk_fault(self, rng: random.Random, servers: list[Home]) -> None:
        """Each sync is slow for a while, or hangs until the fault ends."""
        server, ms = rng.choice(servers), rng.choice((10, 50, 400, 60000))
        if self.calm.wait(rng.uniform(2, 12)):
            return
        line = self.cluster.note("fault", what="slow-disk", servers=[server.label], ms=ms)
        server.machine.set_sync_ms(ms)
        self.calm.wait(rng.choice((3, 8, 15)))
        server.machine.set_sync_ms(0)
        line["t1"] = self.cluster.now()

    def upgrade(self, rng: random.Random) -> None:
        """Each server in turn comes back on the new program, while the other faults go on. So older copies of its folder may follow."""
        for server in rng.sample(self.everybody, len(self.everybody)):
            self.calm.wait(self.args.seconds / 30)
            server.program = self.cluster.program  # if another fault holds it, that one's restart is the upgrade
            with server.busy:
                line = self.fault("upgrade", server)
                server.stop(rng.choice((signal.SIGTERM, signal.SIGKILL)))
                self.start(rng, server)
                server.wait("/health")
                line["t1"] = self.cluster.now()

    def disk_fault(self, rng: random.Random, servers: list[Home], kinds: list[str]) -> None:
        """Takes a backup, or copies a folder while its server is stopped by a signal, and later puts it back, or empties it."""
        server, what, copy = rng.choice(servers), rng.choice(kinds), self.args.out / f"copy-{threading.get_ident()}"
        if self.calm.wait(rng.uniform(3, 15)):
            return
        with server.busy:
            shutil.rmtree(copy, ignore_errors=True)
            copied = self.cluster.now()
            call, archive = server.call("GET", f"{API}/backup", raw=True)
            if call["code"] == 200 and rng.random() < 0.5:
                copy.mkdir(0o700)
                subprocess.run(["tar", "-x", "--touch", "-C", copy], input=archive, check=True)
            else:
                server.send_signal(signal.SIGSTOP)
                time.sleep(0.2)
                shutil.copytree(server.data, copy)
                server.send_signal(signal.SIGCONT)
        if self.calm.wait(rng.uniform(5, 20)):
            return
        with server.busy:
            line = self.fault(what, server)
            line["copied"] = copied if what == "old" else 0
            server.stop()
            line["stopped"] = self.cluster.now()
            shutil.rmtree(server.data)
            if what == "old":
                copy.rename(server.data)
            self.start(rng, server)
            server.wait("/health")
            line["ready"] = (what == "empty" and server.role != "replica") or self.await_recovery(server)
            self.calm.wait(rng.choice((0, 2, 6)))  # clients meet the open loss
            line["accepted"] = self.cluster.now()
            self.persist(lambda: server.call("POST", f"{API}/losses/accept", {})[0])
            if server.role != "replica":
                server.losses += 1
                server.stop(signal.SIGTERM)
                server.start()
                server.wait()
                for user in server.a, server.b, server.c:
                    with user.lock:
                        user.enter()
                self.each(lambda room: self.join_again(server, room, what), self.rooms)
            line["t1"] = self.cluster.now()

    def await_recovery(self, server: Home) -> bool:
        """Until it is ready, or all that still waits is a closed room, which may have no other resident."""
        deadline = time.monotonic() + self.args.seconds + 100
        while not server.wait(seconds=15):
            status = server.call("GET", f"{API}/status")[1]
            is_behind = any(it["standing"] != "current" and it["room_id"] in self.rooms for it in status.get("rooms", ()))
            if server.role != "replica" and status and not is_behind and not any(it["member"]["stale"] for it in status["memberships"] if it["room_id"] in self.rooms):
                return True
            if time.monotonic() > deadline:
                self.cluster.note("stuck", server=server.label, status=status)
                return False
        return True

    def kill_many(self, rng: random.Random) -> None:
        if self.calm.wait(rng.uniform(25, 60)):
            return
        chosen = [it for it in rng.choice((self.replicas, self.everybody, self.residents, self.visitors + self.members)) if it.busy.acquire(False)]
        line = self.cluster.note("fault", what="kill-many", servers=[it.label for it in chosen])
        for step in Home.stop, Home.start, lambda it: (it.wait("/health"), it.busy.release()):
            self.each(step, chosen)
        line["t1"] = self.cluster.now()

    def promote(self, rng: random.Random) -> None:
        """A member becomes a resident of one room."""
        if not self.calm.wait(rng.uniform(10, 30)):
            rng.choice(self.members + self.replicas * self.args.replica_members).op.join(self.room(rng), rng.sample(self.lones, 2), "resident")

    def join_again(self, server: Home, room: str, what: str) -> None:
        via = [it for it in reversed(self.residents) if it is not server][:3]
        if what == "empty":
            self.persist(lambda: server.op.join(room, via, self.until_of(server, room)), self.args.seconds + 60)
            self.persist(lambda: server.a.member(room, "join", via=via[0].name), self.args.seconds + 60)
