# SPDX-License-Identifier: AGPL-3.0-or-later
"""The joins whose members are still to come. A file for each outlasts a restart."""

import hashlib
import json
import logging
import os
from dataclasses import asdict, dataclass
from pathlib import Path

from synapse.events import EventBase
from synapse.module_api import ModuleApi
from synapse.module_api.errors import ConfigError

from .witnesses import Proof

logger = logging.getLogger(__name__)

OUTCOMES_WORST_FIRST = ("unverified", "incomplete", "attested", "verified")


def worst(*outcomes: str) -> str:
    return min(outcomes, key=OUTCOMES_WORST_FIRST.index)


@dataclass
class PendingJoin:
    event_id: str
    room_id: str
    proof: Proof
    # Whether it has fallen short at `send_join`, and has been counted as that.
    is_counted: bool = False
    # The worst outcome of its whole state, and of those at later gaps. None before the first check.
    outcome: str | None = None


class PendingJoins:
    def __init__(self, api: ModuleApi, directory: Path, must_read: bool) -> None:
        self._in_thread, self._directory = api.defer_to_thread, directory
        self._joins: dict[str, PendingJoin] = {}
        for path in directory.glob("*.json"):
            try:
                saved = json.loads(path.read_text())
                join = PendingJoin(**saved | {"proof": Proof(**saved["proof"])})
                self._joins[join.event_id] = join
            except (OSError, ValueError, LookupError, TypeError) as error:
                if must_read:
                    raise ConfigError(
                        f"{path} is unusable. Delete it, and the witnesses are asked again"
                    ) from error
                logger.exception("%s is unusable, so the witnesses will be asked again", path)

    def get(self, event_id: str) -> PendingJoin | None:
        return self._joins.get(event_id)

    def in_room(self, room_id: str) -> list[PendingJoin]:
        return [join for join in self._joins.values() if join.room_id == room_id]

    async def add(self, event: EventBase, proof: Proof, is_counted: bool = False) -> None:
        """After an `OSError` the join is kept in memory all the same."""
        join = PendingJoin(event.event_id, event.room_id, proof, is_counted)
        self._joins[join.event_id] = join
        await self._write(join)

    async def note_counted(self, event_id: str) -> None:
        if join := self.get(event_id):
            join.is_counted = True
            await self._update(join)

    async def note(self, joins: list[PendingJoin], outcome: str) -> None:
        """A join is called no better than any state that was checked for it."""
        for join in joins:
            before, join.outcome = join.outcome, worst(join.outcome or outcome, outcome)
            if join.outcome != before:
                await self._update(join)

    async def forget(self, joins: list[PendingJoin]) -> None:
        for join in joins:
            self._joins.pop(join.event_id, None)
            try:
                await self._in_thread(self._path(join).unlink, missing_ok=True)
            except OSError:
                logger.exception("The proof for %s cannot be deleted", join.room_id)

    async def _update(self, join: PendingJoin) -> None:
        try:
            await self._write(join)
        except OSError:
            logger.exception("The outcome for %s will not outlast a restart", join.room_id)

    async def _write(self, join: PendingJoin) -> None:
        await self._in_thread(write_durably, self._path(join), json.dumps(asdict(join)))

    def _path(self, join: PendingJoin) -> Path:
        return self._directory / f"{hashlib.sha256(join.event_id.encode()).hexdigest()}.json"


def write_durably(path: Path, text: str) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with path.with_suffix(".new").open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    path.with_suffix(".new").replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
