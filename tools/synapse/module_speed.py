"""Times forks in two Synapse processes, one with the module and one without, turn by turn.

    module_speed.py TEMPLATE SEED ROUNDS FOLDER

TEMPLATE is a database that `large_room.py` has filled. Each Synapse gets a copy, and the same
events over federation. An event's time runs from sending it to the commit that stores it.
Prints one line of JSON: for "stock" and "module", lists of milliseconds and processor seconds.
"""

import json
import os
import select
import subprocess
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import postgres
from homeserver import settings
from large_room import KEYS, LOCAL, SERVERS, VERSION, LargeRoom
from signedjson.sign import sign_json
from synapse.events import make_event_from_dict

PATIENCE_S = 900
# The lab has reserved these. One that the system hands out could go to a connection meanwhile.
PORTS = json.loads(os.environ["ROOMSTATE_PORTS"])
# Of the settings that were tried, these are the kindest to Synapse's own resolver:
# see journal/synapse-module.md.
PLANNER = {
    "jit": "off",
    "work_mem": "256MB",
    "random_page_cost": "1.1",
    "enable_hashjoin": "off",
    "enable_mergejoin": "off",
}
# For each round: the events on this side of a partition, and on the far side.
NEAR, FAR = 40, 4
ANNOUNCE_COMMITS = """
    CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM pg_notify('stored', NEW.event_id); RETURN NULL; END $$;
    CREATE TRIGGER announce AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION announce();
"""


class Synapse:
    """A process with default caches, which runs statistics and the user directory as usual."""

    def __init__(self, name: str, template: str, folder: Path, listeners=(), **overrides):
        self.name, self.database, self.port = name, f"{template}_{name}", free_port()
        self.figures = defaultdict(list)
        postgres.create(self.database, template, **PLANNER)
        postgres.run(self.database, ANNOUNCE_COMMITS)
        self._commits = postgres.connect(self.database)
        self._commits.cursor().execute("LISTEN stored")
        self.config = settings(folder) | {
            "database": postgres.synapse_settings(self.database),
            "listeners": [listener(self.port, "federation", "metrics"), *listeners],
            "enable_metrics": True,
            "federation_domain_whitelist": SERVERS,
            "federation_sender_instances": [],
            "send_federation": False,
            "presence": {"enabled": False},
            "rc_federation": {"sleep_limit": 10_000, "reject_limit": 10_000},
        }
        self.config |= overrides
        self.process = start("homeserver", folder / name, self.config, self.port)

    def close(self):
        self.process.kill()
        self.process.wait()
        self._commits.close()

    def take(self, event, figure: str | None = None):
        origin, uri = event.sender.split(":")[1], f"/_matrix/federation/v1/send/{time.time_ns()}"
        body = {"origin": origin, "origin_server_ts": 0, "pdus": [event.get_pdu_json()]}
        request = {"method": "PUT", "uri": uri, "origin": origin, "destination": LOCAL}
        signed = sign_json(request | {"content": body}, origin, KEYS[origin])
        signature = signed["signatures"][origin]["ed25519:a"]
        header = f'X-Matrix origin="{origin}",key="ed25519:a",sig="{signature}"'
        self.wait_for_inbox()
        start = time.monotonic()
        call(self.port, uri, "PUT", json.dumps(body).encode(), {"Authorization": header})
        while not any(it.payload == event.event_id for it in self._commits.notifies):
            if not select.select([self._commits], [], [], PATIENCE_S)[0]:
                raise TimeoutError(f"{self.name} has not stored {event.event_id}")
            self._commits.poll()
        if figure:
            self.figures[figure].append(round(1000 * (time.monotonic() - start), 1))
        self._commits.notifies.clear()

    def wait_for_inbox(self):
        """An event that comes just as Synapse lets go of its inbox lies there for up to a minute."""
        cursor = self._commits.cursor()
        while True:
            cursor.execute("SELECT 1 FROM worker_locks WHERE lock_name = 'federation_inbound_pdu'")
            if not cursor.fetchall():
                return
            time.sleep(0.01)

    def take_at_rest(self, events, figure: str):
        """Also notes the processor time until this Synapse is idle again, and the module's part."""
        answering = metric(self.port, "roomstate_answer_seconds_total")
        before = self.rest()
        with self.watching_the_reactor() if figure == "first_fork" else nullcontext():
            for event in events:
                self.take(event, figure + "_ms")
        self.figures[figure + "_cpu_s"].append(round(self.rest() - before, 2))
        if seconds := metric(self.port, "roomstate_answer_seconds_total") - answering:
            self.figures[figure + "_answering_ms"].append(round(1000 * seconds, 1))

    @contextmanager
    def watching_the_reactor(self):
        """Notes the longest wait for an answer that takes no work."""
        waits, is_over = [], threading.Event()

        def ask():
            while not waits or not is_over.wait(0.02):
                start = time.monotonic()
                call(self.port, "/health")
                waits.append(time.monotonic() - start)

        asking = threading.Thread(target=ask, daemon=True)
        asking.start()
        yield
        is_over.set()
        asking.join()
        self.figures["first_fork_stall_ms"].append(round(1000 * max(waits), 1))

    def rest(self) -> float:
        """Waits until it is idle, and returns the processor time that it has used."""
        used = None
        while used != (used := self.cpu_seconds()) or self.is_busy():
            time.sleep(0.2)
        return used

    def is_busy(self) -> bool:
        return any(state != "idle" for _, state in postgres.synapse_connections(self.database))

    def cpu_seconds(self) -> float:
        """Of the process and of its connections to PostgreSQL."""
        backends = [process for process, _ in postgres.synapse_connections(self.database)]
        ticks = 0
        for process in [self.process.pid, *backends]:
            fields = Path(f"/proc/{process}/stat").read_text().rsplit(") ", 1)[1].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def current_state(self) -> str:
        query = "SELECT md5(string_agg(event_id, '' ORDER BY event_id)) FROM current_state_events"
        return postgres.run(self.database, query)[0][0]

    def forward_extremities(self) -> list:
        query = "SELECT json FROM event_json JOIN event_forward_extremities USING (event_id)"
        rows = postgres.run(self.database, query + " ORDER BY event_id")
        return [make_event_from_dict(json.loads(text), VERSION) for (text,) in rows]


def listener(port: int, *names: str) -> dict:
    resources = [{"names": list(names)}]
    return {"port": port, "type": "http", "bind_addresses": ["127.0.0.1"], "resources": resources}


def start(app: str, stem: Path, config: dict, port: int) -> subprocess.Popen:
    stem.with_suffix(".yaml").write_text(json.dumps(config))
    command = [sys.executable, "-m", f"synapse.app.{app}", "-c", stem.with_suffix(".yaml")]
    with stem.with_suffix(".log").open("w") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, cwd=stem.parent)
    while process.poll() is None:
        try:
            call(port, "/health")
            return process
        except OSError:
            time.sleep(0.2)
    raise RuntimeError(f"Synapse has ended at once: see {stem}.log")


def free_port() -> int:
    return PORTS.pop()


def call(port: int, path: str, method="GET", body=None, headers=None) -> str:
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body, headers or {})
    request.method = method
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=PATIENCE_S) as response:
        return response.read().decode()


def metric(port: int, name: str, label: str = "") -> float:
    lines = call(port, "/_synapse/metrics").splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(name + "{") and label in it)


def chain(room: LargeRoom, name: str, parent, length: int) -> list:
    """Joins, and among them bans of members and changes of the topic."""
    events = []
    for number in range(length):
        if number % 10 == 9:
            target, ban = events[-2], {"membership": "ban"}
            auth = [room.levels, room.admin, target]
            parent = room.event(room.admin.sender, target.type, target.sender, ban, [parent], auth)
        elif number % 10 == 4:
            parent = room.by_admin("m.room.topic", "", {"topic": f"{name}{number}"}, [parent])
        else:
            parent = room.join(f"{name}{number}", [parent])
        events.append(parent)
    return events


def steps(room: LargeRoom, head, rounds: int):
    """Yields the name of each figure, with the events that it is about."""
    for number in range(rounds + 1):
        # The first fork makes the module load the room, and Synapse fill its caches.
        first = "first_" if number == 0 else ""
        sides = [room.join(f"{side}{number}", [head]) for side in ("left", "right")]
        head = room.by_admin("m.room.message", None, {"body": "merged"}, sides)
        yield first + "no_fork", sides[:1]
        yield first + "fork", sides[1:]
        yield first + "merge", [head]
    near, far = chain(room, "near", head, NEAR * rounds), chain(room, "far", head, FAR * rounds)
    # In pieces, so that both Synapses meet the same load from whatever else the machine does.
    for figure, events, piece in (("near_side", near, 10), ("far_side", far, 1)):
        for at in range(0, len(events), piece):
            yield figure, events[at : at + piece]
    yield "heal", [room.by_admin("m.room.message", None, {"body": "healed"}, [near[-1], far[-1]])]
    # An event from before the partition arrives late, and undoes the joins of both sides.
    yield "upheaval", [room.by_admin("m.room.join_rules", "", {"join_rule": "invite"}, [head])]


def main(template: str, seed: str, rounds: str, folder: str):
    module = [{"module": "roomstate_synapse.Roomstate", "config": {"mode": "on"}}]
    with ExitStack() as stack:
        both = []
        for name, modules in (("stock", []), ("module", module)):
            both.append(Synapse(name, template, Path(folder), modules=modules))
            stack.callback(both[-1].close)
        wrong_states = 0
        (head,) = both[0].forward_extremities()
        for figure, events in steps(LargeRoom(int(seed)), head, int(rounds)):
            for synapse in both:
                if figure == "upheaval":
                    # A room that closes keeps the user directory busy with each of its members.
                    synapse.take(events[0], "upheaval_ms")
                else:
                    synapse.take_at_rest(events, figure)
            wrong_states += both[0].current_state() != both[1].current_state()
        report = {synapse.name: synapse.figures for synapse in both}
        for name in ("answers_total", "fallbacks_total", "memory_bytes"):
            report[name.removesuffix("_total")] = int(metric(both[1].port, "roomstate_" + name))
        print(json.dumps(report | {"wrong_states": wrong_states}))


if __name__ == "__main__":
    main(*sys.argv[1:])
