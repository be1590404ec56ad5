"""Feeds rooms to a real Synapse on PostgreSQL, with or without the module.

    module_judge.py DATABASE CONFIG [wrong | panicking | cramped]

CONFIG is the module's, as JSON, or `null` for a Synapse without it. The last argument plants a
broken resolver in the module, or one whose rooms take ever more memory.
Standard input has one room a line, as for `judge.py`, with a "name"
and the name of a "feed" from `feeds.py`. Each is answered by a line with:

    digest        a hash of every state, verdict and current state that Synapse has arrived at
    events        how many events it has stored
    counts        what the module's counters have risen by, such as "fallbacks missing"
    reproduced    how many new reproducers give Synapse's answer with the real resolver
"""

import json
import sys
import tempfile
from collections import Counter
from pathlib import Path

import postgres
import roomstate
from feeds import FEEDS
from homeserver import Homeserver
from prometheus_client import REGISTRY
from roomstate_synapse import Roomstate, reproducers
from twisted.internet import defer, task

REAL_ROOM = roomstate.Room


class Wrong:
    """A resolver that overlooks one fork of three or more."""

    def __init__(self, *arguments):
        self.real = REAL_ROOM(*arguments)

    def __getattr__(self, name):
        return getattr(self.real, name)

    def resolve(self, states):
        return self.real.resolve(states[:-1] if len(states) > 2 else states)


class Panicking(Wrong):
    def resolve(self, states):
        raise roomstate.Panicked("planted")


class Cramped(Wrong):
    """Rooms that grow, until one alone is too large for the default of 512 MiB."""

    resolutions = 0

    def resolve(self, states):
        self.resolutions += 1
        return self.real.resolve(states)

    def bytes(self):
        return self.resolutions * (20 << 20)


PLANTED = {"": REAL_ROOM, "wrong": Wrong, "panicking": Panicking, "cramped": Cramped}


def counts() -> Counter:
    found = Counter()
    for metric in REGISTRY.collect():
        if metric.name.startswith("roomstate_") and metric.type == "counter":
            for sample in metric.samples:
                if sample.name.endswith("_total") and "seconds" not in sample.name:
                    labels = [it for name, it in sample.labels.items() if name != "server_name"]
                    found[" ".join([metric.name.removeprefix("roomstate_"), *labels])] = (
                        sample.value
                    )
    return found


def install(homeserver: Homeserver, config: dict, background: list):
    api = homeserver.hs.get_module_api()
    start = api.run_as_background_process
    api.run_as_background_process = lambda *arguments: background.append(start(*arguments))
    module = Roomstate(Roomstate.parse_config(config), api)
    if not hasattr(module, "mirrors"):
        sys.exit("the module has refused this Synapse")


def take_reproducers(directory: Path) -> int:
    planted, roomstate.Room = roomstate.Room, REAL_ROOM
    reproduced = 0
    for path in directory.glob("roomstate/reproducers/*"):
        differences = reproducers.replay(path)
        if planted is REAL_ROOM:
            print(f"a disagreement: {differences}", file=sys.stderr)
        reproduced += all(it.get("now") == it["synapse"] for it in differences)
        path.unlink()
    roomstate.Room = planted
    return reproduced


async def main(_reactor, directory: Path, database: str, config: str, planted: str = ""):
    postgres.create(database, synchronous_commit="off", jit="off")
    homeserver, background = Homeserver(directory, database=postgres.synapse_settings(database)), []
    updates = homeserver.store.db_pool.updates
    while not await updates.has_completed_background_updates():
        await updates.do_next_background_update(False)
    roomstate.Room = PLANTED[planted]
    if config != "null":
        install(homeserver, json.loads(config), background)
    for line in sys.stdin.buffer:
        room, before = json.loads(line), counts()
        await homeserver.trust(room["keys"])
        feed = FEEDS[room["feed"]](homeserver, room)
        await feed.run()
        await defer.DeferredList(background)
        answer = {
            "digest": feed.digest.hexdigest(),
            "events": feed.taken,
            "counts": {name: int(count) for name, count in (counts() - before).items()},
            "reproduced": take_reproducers(directory),
        }
        print(json.dumps(answer), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        task.react(main, [Path(scratch), *sys.argv[1:]])
