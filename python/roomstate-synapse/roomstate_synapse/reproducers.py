# SPDX-License-Identifier: AGPL-3.0-or-later
"""Keeps what is needed to look into a disagreement, and replays it:

    python -m roomstate_synapse.reproducers FILE

A file has one JSON value a line. The first holds the room, its states and the entries on which the
two answers differ. Each other line is `[event ID, the event's JSON as a string]`.
"""

import gzip
import json
import logging
import sys
import tempfile
from pathlib import Path

import roomstate
from synapse.util.json import json_encoder

from . import database

logger = logging.getLogger(__name__)

MOST_FILES = 10
EVENTS_AT_ONCE = 2000


class Reproducers:
    def __init__(self, api, directory: Path):
        self._api, self._directory = api, directory

    def keep(self, room_id: str, room_version: str, job, ours: dict, theirs: dict):
        """Writes a file in the background."""
        self._api.run_as_background_process(
            "roomstate_keep_reproducer", self._keep, room_id, room_version, job, ours, theirs
        )

    async def _keep(self, room_id: str, room_version: str, job, ours: dict, theirs: dict):
        in_thread = self._api.defer_to_thread
        if not (path := await in_thread(self._new_file)):
            logger.warning("%s is full, so no reproducer is kept", self._directory)
            return
        head = {"room_id": room_id, "room_version": room_version, "job": job.name}
        with gzip.open(path, "wt") as file:
            wanted = await in_thread(write_head, file, head, job.states, ours, theirs)
            seen = set(wanted)
            while wanted:
                batch, wanted[-EVENTS_AT_ONCE:] = wanted[-EVENTS_AT_ONCE:], []
                rows = await self._api.run_db_interaction(
                    "roomstate_read_events", database.read_events, batch
                )
                events = {event_id: text for event_id, text, _ in rows}
                for event_id in job.unsaved.keys() & batch:
                    events[event_id] = json_encoder.encode(job.unsaved[event_id].get_pdu_json())
                cited = await in_thread(write_events, file, events) - seen
                seen |= cited
                wanted += cited
        logger.error("The disagreement about %s is kept in %s", room_id, path)

    def _new_file(self) -> str | None:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if len(list(self._directory.glob("*.jsonl.gz"))) >= MOST_FILES:
            return None
        options = {"dir": self._directory, "prefix": "disagreement-", "suffix": ".jsonl.gz"}
        with tempfile.NamedTemporaryFile(**options, delete=False) as file:
            return file.name


def write_head(file, head: dict, states, ours: dict, theirs: dict) -> list[str]:
    """Returns the IDs of the states' events."""
    keys = sorted({key for key, _ in ours.items() ^ theirs.items()})
    differences = [{"key": k, "roomstate": ours.get(k), "synapse": theirs.get(k)} for k in keys]
    states = [list(state.values()) for state in states]
    print(json.dumps({**head, "differences": differences, "states": states}), file=file)
    return list(set().union(*states))


def write_events(file, events: dict[str, str]) -> set[str]:
    """Returns the IDs of their auth events."""
    file.writelines(json.dumps(pair) + "\n" for pair in events.items())
    return {cited for text in events.values() for cited in json.loads(text)["auth_events"]}


def replay(path) -> list[dict]:
    """The recorded differences, each with what the installed roomstate says `now`."""
    with gzip.open(path, "rt") as file:
        head, *events = map(json.loads, file)
    if not head["states"]:
        return head["differences"]
    room = roomstate.Room(head["room_id"], head["room_version"])
    room.add([tuple(pair) for pair in events])
    resolved = room.resolve([room.state(event_ids) for event_ids in head["states"]])
    state = {key: new for key, _, new in room.diff(roomstate.EMPTY, resolved)}
    return [{**it, "now": state.get(tuple(it["key"]))} for it in head["differences"]]


if __name__ == "__main__":
    for difference in replay(sys.argv[1]):
        print(json.dumps(difference))
