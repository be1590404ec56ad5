"""What an operator does to a server, step by step as the operator's guide says."""
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from lib.clients import TOKEN
from lib.federation import (
    API,
    HONEST,
    Server,
    escape,
    exchange,
    in_room,
    patiently,
    ports,
)
from lib.hand_made import HandMade
from lib.scenarios import FOLDER, execute, program, require, spawn, within


def old_program():
    return Path(os.environ["ROOMSTATE_OLD_BIN"]) / "roomstate"


class Operated(Server):
    """A server of this release, or with `old` of the previous one."""

    def __init__(self, label, *more, old=False, clients=False, flags=(), **options):
        super().__init__(label, *more, **options)
        self.is_old, self.has_clients, self.client_port = old, clients, next(ports)
        self.flags += flags
        self.newer_flags = []  # which the previous release does not know
        (etc := FOLDER / f"{label}-etc").mkdir()
        self.key = etc / "signing.key"
        self.set_flag("--signing-key", self.key)

    def set_flag(self, name, value):
        self.flags[self.flags.index(name) + 1] = value

    def drop_flags(self, start):
        self.flags = [flag for flag in self.flags if not str(flag).startswith(start)]

    def use_folder(self, folder):
        self.data = folder
        self.set_flag("--data", folder)

    def program(self):
        return old_program() if self.is_old else program("roomstate")

    def launch(self, *prefix):
        clients = [f"--set=client.listen={HONEST}:{self.client_port}", f"--set=client.registration_token={TOKEN}"]
        newer = [] if self.is_old else clients * self.has_clients + self.newer_flags
        with open(self.log, "ab") as log:
            self.process = spawn([*prefix, self.program(), "serve", *newer, *self.flags], stdout=log, stderr=log)

    def launch_until_alive(self, *prefix):
        self.launch(*prefix)
        within(30, lambda: self.has_exited() or self.call("/health").status == 200)
        require(not self.has_exited(), f"{self} exits with {self.process.poll()}: {self.log.read_text()[-300:]}")

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        try:
            return self.process.wait(60)
        except subprocess.TimeoutExpired:
            require(False, f"{self} still runs 60 s after SIGTERM")

    def restart(self):
        self.stop()
        self.launch_until_alive()

    def upgrade(self):
        self.stop()
        self.is_old = False
        self.launch_until_alive()

    def command(self, *words):
        return execute(self.program(), *words, "--api", f"http://{HONEST}:{self.api_port}")

    def do(self, *words):
        done = self.command(*words)
        require(done.returncode == 0, f"`{words[0]}` on {self} exits with {done.returncode}: {done.stderr[-200:]}")
        return done.stdout

    def ask(self, method, path, body=None, timeout=30):
        body = json.dumps(body) if isinstance(body, dict) else body
        return exchange(http.client.HTTPConnection(HONEST, self.api_port, timeout=timeout), method, path, body)

    def status(self):
        return self.ok("the status", f"{API}/status").json

    def rooms(self):
        return {room["room_id"]: room for room in self.ok("the rooms", f"{API}/rooms").json["rooms"]}

    def try_to_say(self, room, text="hello", **fields):
        return self.call(in_room(room, "send"), {"sender": self.user, "type": "m.room.message", "content": {"body": text}} | fields)

    def event(self, room, event):
        return self.call(in_room(room, f"events/{escape(event)}"))

    def backup(self, patience=20):
        reply = patiently(patience, lambda: self.call(f"{API}/backup", timeout=100))
        require(reply.status == 200, f"a backup of {self} gets {reply}")
        (file := FOLDER / f"{self}-{time.monotonic_ns()}.tar").write_bytes(reply.body)
        return file

    def unpack(self, archive):
        shutil.rmtree(self.data, ignore_errors=True)
        self.data.mkdir()
        require(execute("tar", "-xf", archive, "-C", self.data).returncode == 0, "tar cannot unpack the backup")

    def restore(self, archive):
        self.stop()
        self.unpack(archive)
        self.launch_until_alive()

    def change_key(self):
        """The steps of "A new signing key", but for the restart."""
        keys, new = self.key.with_name("keys.json"), self.key.with_name("next.key")
        first = execute(self.program(), "key", new, "--name", self.name, "--replacing", self.key, "--add-to", keys)
        require(first.returncode == 0, f"`key --replacing` exits with {first.returncode}: {first.stderr[-200:]}")
        new.rename(self.key)
        require(execute(self.program(), "key", self.key, "--name", self.name, "--add-to", keys).returncode == 0, "`key` fails")
        if "--keys" not in self.flags:
            self.flags += ["--keys", keys]

    def export_all(self):
        """The first script of "Moving rooms as events". Returns its folder and its outcome."""
        (folder := FOLDER / f"{self}-export-{time.monotonic_ns()}").mkdir()
        script = """set -e
            curl -fsS $API/rooms > rooms.json
            jq -e 'all(.rooms[]; .standing == "current" and .waiting + .parked == 0)' rooms.json
            curl -fsS $API/status > status.json
            jq -e '.parked + .losses == []' status.json
            curl -fsS $API/keys > keys.json
            for room in $(jq -r '.rooms[].room_id | @uri' rooms.json); do
                curl -fsS $API/rooms/$room/export > "$room.jsonl"
                curl -fsS $API/rooms/$room/keys > "$room.documents"
            done"""
        environment = {"PATH": os.environ["PATH"], "API": f"http://{HONEST}:{self.api_port}{API}"}
        return folder, execute("sh", "-c", script, cwd=folder, env=environment)

    def import_all(self, folder):
        """The second script. The server must be stopped, and uses the new folder from its next start on."""
        script = """set -e
            for file in *.jsonl; do
                "$0" import "$file" --keys keys.json --documents "${file%.jsonl}.documents" --data new-data
            done"""
        self.use_folder(folder / "new-data")
        return execute("sh", "-c", script, program("roomstate"), cwd=folder)

    def import_one(self, folder):
        """Puts the only room of an export into the server's own folder."""
        events = next(folder.glob("*.jsonl"))
        return execute(program("roomstate"), "import", events, "--keys", folder / "keys.json",
                       "--documents", events.with_suffix(".documents"), "--data", self.data)

    def has_on_disk(self, words):
        return execute("grep", "-rqsaF", words, self.data).returncode == 0

    def metric(self, name):
        lines = self.ok("the metrics", "/metrics").body.decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


class Upgraded(Operated):
    """Until its upgrade it runs the program in the folder that the variable `earlier` names: that of f13052e7, or of 16bdcdfd."""

    is_upgraded, earlier = False, "ROOMSTATE_BASE_BIN"

    def program(self):
        return super().program() if self.is_upgraded else Path(os.environ[self.earlier]) / "roomstate"


def replicas(labels, *more, **options):
    servers = [Operated(label, *more, **options) for label in labels]
    for server in servers:
        server.name_as("replica", servers)
    return servers


def numbered_room(number):
    """A room that is written by hand, with an ID and a key of its own."""
    class Numbered(HandMade):
        def add(self, kind, content, *more, **fields):
            return super().add(kind, content | {"number": number} if kind == "m.room.create" else content, *more, **fields)
    return Numbered()
