"""What the scenarios about replicas share: machines that can be lost, put back, paused and restored."""
import http.client
import io
import json
import os
import select
import shutil
import signal
import tarfile
import threading
import time

from lib.federation import (
    API,
    HONEST,
    Server,
    escape,
    exchange,
    in_room,
    patiently,
)
from lib.hostile import KEPT_BY_REDACTION, Hostile, canonical, event_id
from lib.members import Links
from lib.scenarios import FOLDER, execute, program, require, set_up, spawn, within


def launch_with_clock(server, offset):
    """It needs `faketime`. The offset is such as "+1h"."""
    library = execute("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").stdout.strip()
    clock = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    with open(server.log, "ab") as log:
        server.process = spawn([program("roomstate"), "serve", *server.flags], stdout=log, stderr=log, env=os.environ | clock)


class Machine(Server):
    """A server whose `age_notes` have a folder of their own, so that they can be lost with it."""

    def __init__(self, label, **settings):
        super().__init__(label)
        self.notes = FOLDER / f"{label}-notes"
        self.set(age_notes=self.notes, **settings)

    def set(self, **settings):
        self.flags += [f"--set={name.replace('__', '.')}={value}" for name, value in settings.items()]

    def launch(self):
        self.notes.mkdir(exist_ok=True)
        super().launch()

    def launch_with_clock(self, offset):
        self.notes.mkdir(exist_ok=True)
        launch_with_clock(self, offset)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def lose(self):
        """All goes but the settings and the signing key."""
        self.wipe()
        shutil.rmtree(self.notes)

    def backup(self):
        return self.ok("a backup", f"{API}/backup").body

    def restore(self, archive):
        self.wipe()
        with tarfile.open(fileobj=io.BytesIO(archive)) as files:
            files.extractall(self.data)

    def status(self):
        reply = self.call(f"{API}/status")
        return reply.json if reply.status == 200 else {}

    def losses(self):
        return self.status().get("losses", [])

    def accept_loss(self):
        return self.ok("accepting the losses", f"{API}/losses/accept", b"").json

    def event(self, room, event):
        return self.call(in_room(room, f"events/{escape(event)}"))

    def delete(self, path):
        return exchange(http.client.HTTPConnection(HONEST, self.api_port, timeout=20), "DELETE", path, None)

    def delete_room(self, room):
        return self.delete(f"{API}/rooms/{escape(room)}")


def replicas(labels, kind=Machine, **settings):
    group = [kind(label, **settings) for label in labels]
    for server in group:
        server.name_as("replica", group)
    return group


@set_up()
def until_out(server, others, seconds=60):
    require(within(seconds, lambda: all(it.status().get("out_of_sync") == server.name for it in others)), f"{server} is not taken out")


def put(server, path, body):
    return exchange(http.client.HTTPConnection(HONEST, server.api_port, timeout=20), "PUT", path, json.dumps(body))


class Gaps:
    """Makes gaps in a room of `server`, with the events of a Matrix server that has purged its history."""

    @set_up()
    def __init__(self, server):
        self.server, self.room, self.remote, self.depth = server, server.create(), Hostile(), 20
        self.last, self.auth = self.remote.become_member(server, self.room)
        timeline = server.ok("the timeline", in_room(self.room, "timeline?limit=100")).json["events"]
        self.state = [it["event_id"] for it in timeline if "state_key" in it["event"]]

    @set_up()
    def post_after_gap(self):
        """Returns the ID of an acknowledged event whose parent nobody has."""
        purged, self.depth = self.remote.message(self.room, [self.last], self.auth), self.depth + 20
        after = self.remote.event(self.room, "m.room.message", {"body": "after"}, [event_id(purged)], self.auth, depth=self.depth)
        self.last = self.server.ok("posting", f"{API}/events", canonical(after)).json["saved"][0]
        return self.last

    @set_up()
    def assume(self, event):
        path = in_room(self.room, f"assumptions/state/{escape(event)}")
        reply = patiently(20, lambda: put(self.server, path, {"state": self.state}))
        require(b'"in_force"' in reply.body, f"the assumption gets {reply}")


def version_10_message(remote, room, prev, auth, **fields):
    """A message of `remote` in a room of version 10. Its ID differs from that in version 11 if it has `origin`."""
    return canonical(remote.event(room, "m.room.message", {"body": "hello"}, prev, auth, **fields))


def version_10_room(remote):
    """Returns the ID of a new public room of `remote`, which sorts after all others, and its first three events."""
    KEPT_BY_REDACTION.update({"m.room.create": ["creator"], "m.room.join_rules": ["join_rule"]})
    room = f"!zzzz:{remote.name}"
    create = remote.event(room, "m.room.create", {"creator": remote.user, "room_version": "10"}, [], [], state_key="", depth=1)
    join = remote.event(room, "m.room.member", {"membership": "join"}, [event_id(create)], [event_id(create)], state_key=remote.user, depth=2)
    cited = [event_id(create), event_id(join)]
    return room, [create, join, remote.event(room, "m.room.join_rules", {"join_rule": "public"}, cited[1:], cited, state_key="", depth=3)]


class SlowLinks(Links):
    """All links together carry `rate` bytes a second, once that is set."""

    rate, free_at, lock = None, 0, threading.Lock()

    def _pump(self, near, far, is_open):
        while is_open():
            for end in select.select([near, far], [], [], 0.2)[0]:
                if not (data := end.recv(1 << 14)):
                    return
                if self.rate:
                    with self.lock:
                        due = self.free_at = max(self.free_at, time.monotonic()) + len(data) / self.rate
                    time.sleep(max(0, due - time.monotonic()))
                (far if end is near else near).sendall(data)
