"""What the chat and the gap share. Each has a room and two servers of its own, so that it takes no fault from the other servers."""
import random
import signal
import threading
import time
from collections.abc import Callable
from typing import Any

from cluster import Server

Line = dict[str, Any]
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "restart": signal.SIGTERM}
CUTS: dict[str, Line] = {"partition": {}, "one-way": {"both_ways": False}, "loss": {"action": "numgen random mod 100 < 20 drop"}}


class Scene:
    def __init__(self, run: Any, servers: list[Server]) -> None:
        self.run, self.cluster, self.servers, self.over = run, run.cluster, servers, threading.Event()

    def start_servers(self) -> None:
        for server in self.servers:
            server.start()
            self.run.insist(f"{server.label} starts", lambda server=server: server.call("/ready")[0])

    def spawn(self, work: Callable[..., None], *args: Any, repeat: threading.Event | None = None) -> threading.Thread:
        """The recorder does not wait for this thread, so the other rooms gain no time by it."""
        thread = self.run.spawn(work, *args, repeat=repeat)
        self.run.threads.remove((thread, False))
        return thread

    def begin_faults(self) -> None:
        self.run.faults.threads += [self.spawn(self.suffer, server, repeat=self.run.calm) for server in self.servers]

    def suffer(self, rng: random.Random, server: Server) -> None:
        deck = [what for what in ["kill", "kill", *SIGNALS, *CUTS] if what in self.run.parts]
        for what in rng.sample(deck, len(deck)):
            if self.run.calm.wait(rng.uniform(3, 12)):
                return
            if what in SIGNALS:
                self.run.faults.bounce(what, [server], rng.uniform(0, 9 if what == "pause" else 2), SIGNALS[what])
            else:
                with self.cluster.cut(what, [server], self.cluster.rules([server], **CUTS[what])):
                    self.run.calm.wait(rng.uniform(3, 12))
        self.run.calm.wait(1)

    def until(self, holds: Callable[[], object]) -> None:
        """Waits for as long as the servers have to converge."""
        while not holds() and self.cluster.now() < self.run.deadline():
            time.sleep(0.3)

    def persist(self, ask: Callable[..., Line], *args: Any) -> None:
        self.until(lambda: ask(*args)["code"] not in (429, 503, "down", "silent"))
