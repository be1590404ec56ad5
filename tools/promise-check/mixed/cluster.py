"""Real `roomstate serve` processes on the loopback of one network namespace, and the record of all requests to them.

Each server runs under a group ID of its own, by which `nft` gives its connections its own source address. So links can be cut, also one way.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

import deaths

from . import machine
from .record import Line

API, FEDERATION, LOCAL, CLIENT = "/_roomstate/v1", 8448, 8228, 8008


def q(text: str) -> str:
    return quote(text, safe="")


def query(**fields: Any) -> str:
    text = urlencode({key: value for key, value in fields.items() if value is not None})
    return "?" * bool(text) + text


class Cluster:
    def __init__(self, programs: str, folder: Path) -> None:
        self.program, self.folder, self.began = Path(programs).resolve() / "roomstate", folder, time.time()
        self.servers: list[Server] = []
        self.lock = threading.Lock()
        self.record: list[Line] = []
        self.cuts: dict[int, list[str]] = {}
        self.preloaded = machine.build(folder)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        rules = "".join(f"meta skgid {20000 + n} snat to 127.0.{n}.1\n" for n in range(1, 40))
        self.nft(f"table ip sources {{\nchain out {{\ntype nat hook postrouting priority 100;\n{rules}}}\n}}\n")

    def nft(self, text: str) -> None:
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def now(self) -> float:
        return round(time.time() - self.began, 4)

    def note(self, kind: str, call: Line | None = None, **more: Any) -> Line:
        self.record.append(line := {"kind": kind, "t0": self.now(), "t1": self.now()} | (call or {}) | more)
        return line

    def apply_cuts(self) -> None:
        rules = "\n".join(rule for rules in self.cuts.values() for rule in rules)
        chains = "".join(f"chain c{hook} {{\ntype filter hook {hook} priority -150;\n{rules}\n}}\n" for hook in ("input", "output"))
        self.nft(f"add table ip cuts\ndelete table ip cuts\ntable ip cuts {{\n{chains}}}\n")

    @contextlib.contextmanager
    def cut(self, what: str, side: Sequence[Server], others: Sequence[Server], both_ways: bool = True, match: str = "") -> Iterator[None]:
        a, b = ("{ " + ", ".join(server.address for server in group) + " }" for group in (side, others))
        line = self.note("fault", what=what, servers=[it.label for it in side], others=[it.label for it in others])
        with self.lock:
            self.cuts[id(line)] = [f"ip saddr {x} ip daddr {y} {match} drop" for x, y in [(a, b), (b, a)][:1 + both_ways]]
            self.apply_cuts()
        try:
            yield
        finally:
            with self.lock:
                del self.cuts[id(line)]
                self.apply_cuts()
            line["t1"] = self.now()


class Server:
    """Its `role` is replica, lone, member (with named witnesses) or default (a member on the room's notaries)."""

    def __init__(self, cluster: Cluster, label: str, role: str) -> None:
        cluster.servers.append(self)
        self.cluster, self.label, self.role, self.number = cluster, label, role, len(cluster.servers)
        self.address = f"127.0.{self.number}.1"
        self.name = f"{self.address}:{FEDERATION}"
        self.user, self.data, self.key = f"@op:{self.name}", cluster.folder / "data" / label, cluster.folder / "secrets" / label / "signing.key"
        self.busy, self.losses = threading.Lock(), 0
        self.flags: list[str] = []
        self.witnesses: Sequence[Server] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.program, self.machine = cluster.program, machine.Machine(cluster.folder / f"machine-{label}", cluster.preloaded)
        self.key.parent.mkdir(parents=True)
        subprocess.run([cluster.program, "key", self.key, "--name", self.name, "--add-to", cluster.folder / "keys.json"], check=True, capture_output=True)

    @property
    def registration_token(self) -> str:
        return f"a-token-for-the-checker-{self.losses}"

    def token_for(self, name: str) -> str:
        """After a loss, the operator gives each user its name back."""
        return f"{self.registration_token}-{name}" if self.losses else self.registration_token

    def start(self) -> None:
        returned = ["--set=client.returned_names=" + ",".join(f"{it}:{self.token_for(it)}" for it in "abc")] * bool(self.losses)
        with open(self.cluster.folder / "logs" / f"{self.label}.log", "ab") as log:
            log.write(f"--- started at {self.cluster.now()}\n".encode())
            log.flush()
            self.process = subprocess.Popen(
                [self.program, "serve", "--trial", "--name", self.name, "--listen", self.name, "--api-listen", f"{self.address}:{LOCAL}",
                 f"--set=client.listen={self.address}:{CLIENT}", f"--set=client.registration_token={self.registration_token}",
                 "--data", self.data, "--signing-key", self.key, *returned, *self.flags],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, group=20000 + self.number, env=os.environ | self.machine.environment)
        deaths.watch(self, self.process, os.getpid())

    def send_signal(self, how: int) -> None:
        assert self.process, f"{self.label} does not run"
        self.process.send_signal(how)

    def stop(self, how: int = signal.SIGKILL) -> None:
        if process := self.process:
            self.process = None
            if process.poll() is not None:
                self.cluster.note("exit", server=self.label, status=process.returncode)
            process.send_signal(how)
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                self.cluster.note("exit", server=self.label, status="still runs a minute after SIGTERM")
                process.kill()
                process.wait()

    def call(self, method: str, path: str, body: Line | None = None, timeout: float = 15, port: int = LOCAL, token: str | None = None, raw: bool = False) -> tuple[Line, Any]:
        """Returns what is recorded of every call, and the answer. The code is HTTP's, or "down" or "silent"."""
        call, data = {"server": self.label, "t0": self.cluster.now()}, b""
        with contextlib.closing(http.client.HTTPConnection(self.address, port, timeout=timeout)) as link:
            try:
                link.request(method, path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + token} if token else {})
                reply = link.getresponse()
                data = reply.read()
                call["code"] = reply.status
                call |= {"next": token} if (token := reply.getheader("Roomstate-Next")) else {}
                if reply.status != 200:
                    call |= {"retry_after": reply.getheader("Retry-After"), "error": data[:400].decode(errors="replace")}
            except (OSError, http.client.HTTPException) as error:
                call["code"] = "down" if isinstance(error, ConnectionRefusedError) else "silent"
        call["t1"] = self.cluster.now()
        if raw:
            return call, data
        try:
            return call, json.loads(data)
        except ValueError:
            return call, {}

    def wait(self, path: str = "/ready", seconds: float = 60) -> bool:
        deadline = time.monotonic() + seconds
        while not (good := self.call("GET", path, timeout=2)[0]["code"] == 200) and time.monotonic() < deadline:
            time.sleep(0.15)
        return good
