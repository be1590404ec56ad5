# SPDX-License-Identifier: AGPL-3.0-or-later
"""The rooms in memory. Each mirrors what Synapse's database holds, and can be dropped at any time.

Queries run in Synapse's database threads, and all Rust that can take long in its thread pool.
"""

import json
import logging
import time
from collections import OrderedDict
from contextlib import asynccontextmanager
from math import inf
from typing import NamedTuple

import roomstate
from synapse.util.async_helpers import Linearizer
from synapse.util.json import json_encoder
from twisted.internet.defer import CancelledError

from . import database
from .metrics import Metrics

logger = logging.getLogger(__name__)

EVENTS_AT_ONCE = 2000
# Looking so many events up takes less time than handing that to a thread.
FEW_EVENTS = 200
BYTES_PER_ROOM = 8192
BYTES_PER_GROUP = 150
# A room that had to fall back is left to Synapse for this many times as long as the attempt took.
# So failed attempts take a hundredth of the time at most.
PAUSE_FACTOR = 100
# With more censored events than this to look at, it is simpler to drop the room.
MOST_CENSORED = 1000
# A mirror remembers the state groups that were stored since it was last used, up to so many
# entries in all. It reads any further ones from the database.
MOST_NOTED_ENTRIES = 2000
BYTES_PER_NOTED_ENTRY = 300
# A mirror holds at most so many events that Synapse was about to store, and has not stored.
MOST_UNSTORED = 1000


class Fallback(Exception):
    """Synapse must answer. `reason` is a label of the metric."""

    def __init__(self, reason: str, detail: str = ""):
        super().__init__(f"{reason}: {detail}")
        self.reason = reason


class Copy(NamedTuple):
    """All in which two copies of an event can differ for the resolver."""

    content: dict
    is_rejected: bool

    @staticmethod
    def of(text: str, is_rejected: bool) -> "Copy":
        return Copy(json.loads(text)["content"], is_rejected)


class Mirror:
    """One room. Only whoever has it from `Mirrors.use` may ask it for a state.

    `unsaved` maps IDs to the events that Synapse is about to store, as its own resolver gets them.
    """

    def __init__(self, mirrors: "Mirrors", room_id: str, room_version: str):
        self.room = roomstate.Room(room_id, room_version)
        self.room_id, self.room_version = room_id, room_version
        self.bytes = 0
        # The events that Synapse has censored since the room was last used.
        self.censored: list[str] = []
        self._mirrors, self._stores, self._run = mirrors, mirrors.stores, mirrors.in_thread
        self._groups: dict[int, roomstate.State] = {}
        # Groups that it has not been asked about yet: the group that each builds on, and its events.
        self._noted: dict[int, tuple[int, list[str]]] = {}
        self._noted_entries = 0
        self._current: tuple[int | None, roomstate.State] = (None, roomstate.EMPTY)
        # The events that came from `unsaved` and have not been seen in the database since.
        self._unconfirmed: dict[str, Copy] = {}

    async def require_same_copies(self, unsaved: dict):
        """Falls back unless the room holds the copies that Synapse would resolve with now.

        Synapse takes an event from `unsaved`, and else from its database. The two can differ: it
        keeps the copy that it has stored first, and redacts a new one whose redaction it holds.
        """
        held_before = unsaved.keys() - self.room.missing(list(unsaved)) - self._unconfirmed.keys()
        unread = [*held_before, *(self._unconfirmed.keys() - unsaved.keys())]
        rows = await self._read_events(unread) if unread else []
        stored = {event_id: Copy.of(text, is_rejected) for event_id, text, is_rejected in rows}
        ours = stored | self._unconfirmed
        offered = (row_of(unsaved[event_id]) for event_id in unsaved.keys() & ours.keys())
        theirs = stored | {event_id: Copy.of(*rest) for event_id, *rest in offered}
        if differing := [event_id for event_id in theirs if ours[event_id] != theirs[event_id]]:
            raise Fallback("copy", f"Synapse has another copy of {differing[0]}")
        for event_id in stored:
            self._unconfirmed.pop(event_id, None)
        if len(self._unconfirmed) > MOST_UNSTORED:
            raise Fallback("missing", "Synapse has not stored many events that it was about to")

    def note_group(self, group: int, base: int, event_ids: list[str]):
        """Synapse has stored a group. Anybody may call this, at any time.

        Only groups that lead back to one in memory are noted, since Synapse may delete any other.
        """
        entries = self._noted_entries + max(1, len(event_ids))
        if entries <= MOST_NOTED_ENTRIES and (base in self._groups or base in self._noted):
            self._noted[group], self._noted_entries = (base, event_ids), entries

    async def states_of_groups(self, groups: list[int], unsaved: dict) -> list[roomstate.State]:
        if any(group not in self._groups for group in groups):
            found = self._take_noted(groups)
            if unread := {it for it in groups if it not in self._groups} - {it[0] for it in found}:
                found += await self._stores.state.db_pool.runInteraction(
                    "roomstate_read_groups", database.read_groups, unread, self._groups
                )
            await self._load([event_id for _, _, ids, _ in found for event_id in ids], unsaved)
            await self._run(self._add_groups, found)
        return [self._groups[group] for group in groups]

    def _take_noted(self, groups: list[int]) -> list:
        """What the notes have of `database.read_groups`'s answer. All notes are then forgotten."""
        found = []
        for group in groups:
            chain = []
            while group in self._noted:
                base, event_ids = self._noted.pop(group)
                chain.append((group, base, event_ids, []))
                group = base
            found.extend(reversed(chain))
        self._noted, self._noted_entries = {}, 0
        return found

    async def state_of_events(self, event_ids: list[str], unsaved: dict) -> roomstate.State:
        await self._load(event_ids, unsaved)
        return await self._run(self.room.state, event_ids)

    async def current_state(self) -> roomstate.State:
        """What `current_state_events` holds, which is not always the resolution of anything."""
        since, state = self._current
        position, event_ids, removed = await self._stores.main.db_pool.runInteraction(
            "roomstate_read_current_state", database.read_current_state, self.room_id, since
        )
        if since is None:
            state = await self.state_of_events(event_ids, {})
        elif position < since:
            raise Fallback("missing", "the log of the current state has been cut")
        else:
            state = await self.derive(state, event_ids, removed, {})
        self._current = (position, state)
        return state

    async def derive(
        self, base, event_ids: list[str], removed: list, unsaved: dict
    ) -> roomstate.State:
        if not event_ids and not removed:
            return base
        await self._load(event_ids, unsaved)
        return await self._run(self.room.derive, base, event_ids, removed)

    def measure(self) -> int:
        groups = BYTES_PER_GROUP * len(self._groups) + BYTES_PER_NOTED_ENTRY * self._noted_entries
        return BYTES_PER_ROOM + self.room.bytes() + groups

    def _add_groups(self, found):
        for group, base, event_ids, removed in found:
            if base is None:
                self._groups[group] = self.room.state(event_ids)
            else:
                self._groups[group] = self.room.derive(self._groups[base], event_ids, removed)

    async def _load(self, event_ids: list[str], unsaved: dict):
        """Gives the room those of these events and of their auth chains that it lacks."""
        if len(event_ids) <= FEW_EVENTS:
            wanted = self.room.missing(event_ids)
        else:
            wanted = await self._run(self.room.missing, event_ids)
        while wanted:
            batch, wanted[-EVENTS_AT_ONCE:] = set(wanted[-EVENTS_AT_ONCE:]), []
            rows = [row_of(unsaved[event_id]) for event_id in batch if event_id in unsaved]
            self._unconfirmed.update((event_id, Copy.of(*rest)) for event_id, *rest in rows)
            if len(rows) < len(batch):
                rows += await self._read_events(list(batch - unsaved.keys()))
            for event_id, _, is_rejected in rows:
                batch.discard(event_id)
                if is_rejected:
                    raise Fallback("rejected", f"a state or its auth chain holds {event_id}")
            if batch:
                raise Fallback("missing", f"Synapse lacks {batch.pop()}")
            wanted += await self._run(self.room.add, [row[:2] for row in rows])
            self._mirrors.account_for(self)

    async def _read_events(self, event_ids: list[str]) -> list[tuple[str, str, bool]]:
        pool = self._stores.main.db_pool
        return await pool.runInteraction("roomstate_read_events", database.read_events, event_ids)


def row_of(event) -> tuple[str, str, bool]:
    """An unsaved event, as `database.read_events` would give it."""
    return event.event_id, json_encoder.encode(event.get_pdu_json()), bool(event.rejected_reason)


class Mirrors:
    """All rooms in memory, within one budget, and the rooms that are left to Synapse."""

    def __init__(self, api, budget_bytes: int, metrics: Metrics):
        self.stores, self.in_thread = api._hs.get_datastores(), api.defer_to_thread
        self._budget_bytes, self._metrics = budget_bytes, metrics
        # The least recently used comes first.
        self._mirrors: OrderedDict[str, Mirror] = OrderedDict()
        self._bytes = 0
        self._turns = Linearizer(name="roomstate", clock=api._hs.get_clock())
        self._busy: set[str] = set()
        # By room: until when it is left to Synapse, and why.
        self._paused: dict[str, tuple[float, str]] = {}

    def version_of(self, room_id: str) -> str | None:
        """The room's version, if the room is in memory."""
        return self._mirrors[room_id].room_version if room_id in self._mirrors else None

    @asynccontextmanager
    async def use(self, room_id: str, room_version: str):
        """Lends a room's mirror. Whatever goes wrong meanwhile comes out as a `Fallback`."""
        if room_version not in roomstate.ROOM_VERSIONS:
            raise Fallback("room_version")
        async with self._turns.queue(room_id):
            until, reason = self._paused.get(room_id, (-inf, ""))
            if time.monotonic() < until:
                raise Fallback(reason)
            self._paused.pop(room_id, None)
            self._busy.add(room_id)
            start = time.monotonic()
            try:
                mirror = self._find(room_id, room_version)
                yield mirror
                self.account_for(mirror)
            except CancelledError:
                # A thread may still be at work on it.
                self.evict(room_id, "cancelled")
                raise
            except Exception as error:
                raise self._give_up(room_id, error, time.monotonic() - start) from None
            finally:
                self._busy.remove(room_id)

    def _find(self, room_id: str, room_version: str) -> Mirror:
        if (mirror := self._mirrors.get(room_id)) and mirror.censored:
            censored, mirror.censored = mirror.censored, []
            if mirror.room.reads_unprotected_content(censored):
                self.evict(room_id, "censored")
        if room_id not in self._mirrors:
            self._mirrors[room_id] = Mirror(self, room_id, room_version)
        elif self._mirrors[room_id].room_version != room_version:
            # Synapse takes the version from any create event that it is about to store.
            raise Fallback("room_version", f"Synapse now takes it for {room_version}")
        self._mirrors.move_to_end(room_id)
        return self._mirrors[room_id]

    def _give_up(self, room_id: str, error: Exception, wasted_seconds: float) -> Fallback:
        seconds = PAUSE_FACTOR * wasted_seconds
        if isinstance(error, Fallback):
            fallback = error
        elif isinstance(error, roomstate.Unsupported):
            fallback = Fallback("unsupported", str(error))
        elif isinstance(error, roomstate.Panicked):
            logger.exception("roomstate has a bug, which %s brings out", room_id)
            fallback, seconds = Fallback("panic", str(error)), inf
        else:
            logger.exception("roomstate has failed in %s", room_id)
            fallback = Fallback("error", repr(error))
        logger.info("Synapse resolves %s for %.0f s: %s", room_id, seconds, fallback)
        self.pause(room_id, fallback.reason, seconds)
        return fallback

    def account_for(self, mirror: Mirror):
        """Drops idle rooms until all fit into the budget. If they cannot, this one falls back."""
        if not self._holds(mirror):
            return
        before, mirror.bytes = mirror.bytes, mirror.measure()
        self._count(mirror.bytes - before)
        while self._bytes > self._budget_bytes:
            idle = next((room_id for room_id in self._mirrors if room_id not in self._busy), None)
            if idle is None or mirror.bytes > self._budget_bytes:
                raise Fallback("memory", "raise `memory_mib` to make room for it")
            self.evict(idle, "memory")

    def note_group(self, room_id: str, group: int, base: int, event_ids: list[str]):
        if mirror := self._mirrors.get(room_id):
            mirror.note_group(group, base, event_ids)

    def note_censored(self, room_id: str, event_id: str):
        if mirror := self._mirrors.get(room_id):
            mirror.censored.append(event_id)
            if len(mirror.censored) > MOST_CENSORED:
                self.evict(room_id, "censored")

    def pause(self, room_id: str, reason: str, seconds: float):
        """Drops a room, and leaves it to Synapse for so long."""
        until, _ = self._paused.get(room_id, (-inf, ""))
        self._paused[room_id] = (max(until, time.monotonic() + seconds), reason)
        self.evict(room_id, "fallback")

    def evict(self, room_id: str, reason: str):
        if mirror := self._mirrors.pop(room_id, None):
            self._count(-mirror.bytes)
            self._metrics.evictions(reason).inc()

    def evict_all(self, reason: str):
        for room_id in list(self._mirrors):
            self.evict(room_id, reason)

    def _holds(self, mirror: Mirror) -> bool:
        return self._mirrors.get(mirror.room_id) is mirror

    def _count(self, more_bytes: int):
        self._bytes += more_bytes
        self._metrics.bytes.set(self._bytes)
        self._metrics.rooms.set(len(self._mirrors))
