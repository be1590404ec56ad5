"""Checks the module in a Synapse whose events are stored by a worker.

    module_workers.py TEMPLATE SEED FOLDER

The main process resolves the state before each event, and the worker the current state. The worker
must drop its copy of the room when the main process censors an event that the rules read.
"""

import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from large_room import LargeRoom
from module_speed import Synapse, free_port, listener, metric, start, steps


class Censor:
    """A module that looks for events to censor at once, where Synapse would wait five minutes."""

    def __init__(self, _config, api):
        api.looping_background_call(api._hs.get_datastores().main._censor_redactions, 200)


def start_both(stack: ExitStack, template: str, folder: Path) -> tuple[Synapse, int]:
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
            {"module": "module_workers.Censor"},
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


def main(template: str, seed: str, folder: str):
    with ExitStack() as stack:
        synapse, worker = start_both(stack, template, Path(folder))
        room = LargeRoom(int(seed))
        # The last step closes the room, and leaves it forked.
        for _, events in list(steps(room, synapse.newest_event(), 1))[:-1]:
            for event in events:
                synapse.take(event)

        redacts = {"redacts": room.levels.event_id}
        head = room.by_admin("m.room.redaction", None, redacts, [synapse.newest_event()])
        synapse.take(head)
        for attempt in range(100):
            synapse.take(room.join(f"late{attempt}", [head]))
            if metric(worker, "roomstate_evictions_total", "censored"):
                break
            time.sleep(0.2)

        names = ("checked", "disagreements", "fallbacks", "evictions")
        report = {
            process: {name: int(metric(port, f"roomstate_{name}_total")) for name in names}
            for process, port in (("main", synapse.port), ("worker", worker))
        }
    print(json.dumps(report))
    is_right = all(
        it["checked"] and not it["disagreements"] and not it["fallbacks"] for it in report.values()
    )
    if not (is_right and report["worker"]["evictions"]):
        sys.exit(f"the module has failed with workers: {report}")


if __name__ == "__main__":
    main(*sys.argv[1:])
