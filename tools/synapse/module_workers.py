"""Checks the module in a Synapse whose events are stored by a worker.

    module_workers.py TEMPLATE SEED FOLDER

The main process resolves the state before each event, and the worker the current state. Both must
drop their copy of the room when the main process censors an event that the rules read.
"""

import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import postgres
from large_room import LargeRoom
from module_speed import PATIENCE_S, Synapse, free_port, listener, metric, start, steps


class Censor:
    """A module that censors an event as soon as it is redacted, where Synapse waits five minutes.

    Synapse looks at each redaction only once. If the main process has not yet heard of it from the
    worker by then, it takes the redaction for a forbidden one, and never censors the event.
    """

    def __init__(self, config, api):
        self._store, self._event_id = api._hs.get_datastores().main, config["event_id"]
        api.looping_background_call(self._censor_if_redacted, 10)

    async def _censor_if_redacted(self):
        if (await self._store.get_event(self._event_id)).internal_metadata.is_redacted():
            await self._store._censor_redactions()


def start_both(stack: ExitStack, template: str, folder: Path, censored: str) -> tuple[Synapse, int]:
    """Returns the main process, and the port of the worker."""
    redis, main, worker = free_port(), free_port(), free_port()
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(redis), "--save", ""]
    stack.callback(subprocess.Popen(command, stdout=subprocess.DEVNULL, cwd=folder).kill)
    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)
    synapse = Synapse(
        "main",
        template,
        folder,
        [listener(main, "replication")],
        redis={"enabled": True, "port": redis},
        instance_map={
            "main": {"host": "127.0.0.1", "port": main},
            "persister": {"host": "127.0.0.1", "port": worker},
        },
        stream_writers={"events": "persister"},
        redaction_retention_period=0,
        modules=[
            {"module": "roomstate_synapse.Roomstate", "config": {"mode": "on", "cross_check": 1}},
            {"module": "module_workers.Censor", "config": {"event_id": censored}},
        ],
    )
    stack.callback(synapse.close)
    own = {
        "worker_app": "synapse.app.generic_worker",
        "worker_name": "persister",
        "worker_listeners": [listener(worker, "replication", "metrics")],
    }
    stack.callback(start("generic_worker", folder / "worker", synapse.config | own, worker).kill)
    return synapse, worker


def wait_until_censored(synapse: Synapse, event_id: str):
    """Returns once Synapse has overwritten the event in its database."""
    query = f"SELECT xmin::text FROM event_json WHERE event_id = '{event_id}'"
    written = "SELECT xmin::text FROM redactions WHERE have_censored"
    deadline = time.monotonic() + PATIENCE_S
    while not (transaction := postgres.run(synapse.database, written)):
        if time.monotonic() > deadline:
            sys.exit("Synapse has not looked at the redaction")
        time.sleep(0.05)
    if postgres.run(synapse.database, query) != transaction:
        sys.exit("Synapse has passed over the redaction, so the module had nothing to notice")


def count(port: int) -> dict[str, int]:
    labels = {"checked": "", "disagreements": "", "fallbacks": "", "evictions": "censored"}
    return {name: int(metric(port, f"roomstate_{name}_total", it)) for name, it in labels.items()}


def main(template: str, seed: str, folder: str):
    room = LargeRoom(int(seed))
    with ExitStack() as stack:
        synapse, worker = start_both(stack, template, Path(folder), room.levels.event_id)
        for _, events in steps(room, *synapse.forward_extremities(), 1):
            for event in events:
                synapse.take(event)

        redacts = {"redacts": room.levels.event_id}
        redaction = room.by_admin("m.room.redaction", None, redacts, synapse.forward_extremities())
        synapse.take(redaction)
        wait_until_censored(synapse, room.levels.event_id)
        # A process looks at what has been censored when it next resolves the room. The worker does
        # that for a fork, and the main process for the event that merges it.
        head = redaction
        for attempt in range(100):
            sides = [room.by_admin("side", side, {"attempt": attempt}, [head]) for side in "ab"]
            head = room.by_admin("m.room.message", None, {"body": "merged"}, sides)
            for event in (*sides, head):
                synapse.take(event)
            if all(count(port)["evictions"] for port in (synapse.port, worker)):
                break

        report = {"main": count(synapse.port), "worker": count(worker)}
    print(json.dumps(report))
    for counts in report.values():
        is_right = counts["checked"] and not counts["disagreements"] and not counts["fallbacks"]
        if not (is_right and counts["evictions"]):
            sys.exit(f"the module has failed with workers: {report}")


if __name__ == "__main__":
    main(*sys.argv[1:])
