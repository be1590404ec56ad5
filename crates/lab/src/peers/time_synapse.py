"""Times Synapse's state resolution on one merge, read from standard input (see synapse.rs).

Prints `[seconds, [event IDs of the resolved state]]`.
"""

import asyncio
import gc
import json
import sys
import time

import synapse.event_auth  # First, or synapse.state fails on an import cycle.
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.events import make_event_from_dict
from synapse.state.v2 import resolve_events_with_store
from synapse.storage.databases.main.event_federation import StateDifference


class Store:
    """Answers from memory, so that no database is timed."""

    def __init__(self, merge, version, lines):
        self.merge = merge
        self.version = version
        self.unparsed = dict(line.split(b" ", 1) for line in lines)
        self.parsed = {}

    async def get_events(self, event_ids, allow_rejected=False):
        return {id: self.parsed.get(id) or self.parse(id) for id in event_ids}

    def parse(self, id):
        self.parsed[id] = make_event_from_dict(json.loads(self.unparsed[id.encode()]), self.version)
        return self.parsed[id]

    async def get_auth_chain_difference(self, *_):
        subgraph = self.merge["subgraph"]
        return StateDifference(
            auth_difference=set(self.merge["auth_difference"]),
            conflicted_subgraph=None if subgraph is None else set(subgraph),
        )


class Clock:
    """Synapse pauses now and then to let its server breathe. Here there is no need."""

    async def sleep(self, duration):
        pass


async def main():
    merge = json.loads(sys.stdin.buffer.readline())
    version = KNOWN_ROOM_VERSIONS[merge["version"]]
    states = [{(type, key): id for type, key, id in state} for state in merge.pop("states")]
    store = Store(merge, version, sys.stdin.buffer)

    gc.disable()
    # The first run parses the events that the merge touches; the second is the one reported.
    for _ in range(2):
        state = None
        start = time.perf_counter()
        state = await resolve_events_with_store(
            Clock(), merge["room_id"], version, states, None, store
        )
        seconds = time.perf_counter() - start
    json.dump([seconds, list(state.values())], sys.stdout)


asyncio.run(main())
