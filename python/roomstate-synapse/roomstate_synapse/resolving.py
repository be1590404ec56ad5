# SPDX-License-Identifier: AGPL-3.0-or-later
"""Puts roomstate in the place of Synapse's resolver.

Replacing the resolver alone gains little, because its callers read whole states for it and compare
whole states afterwards. Those callers still run unchanged, but each is handed an `Unread` where it
asks for the whole state of a group. They pass it on to one of three functions, which are replaced:

    resolve_events_with_store    resolves states
    _make_state_cache_entry      expresses the result as changes to one of them
    _calculate_state_delta       expresses it as changes to the room's current state

Where Synapse must answer, the `Unread` are read after all, and the original function gets them.
"""

import logging
import random
import time
from collections import ChainMap
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path

import roomstate
import synapse.state
from synapse.state import _make_state_cache_entry, _StateCacheEntry
from synapse.storage.databases.main.events import DeltaState

from .config import Config
from .internals import Overlay
from .metrics import Metrics
from .mirrors import Fallback, Mirror, Mirrors
from .reproducers import Reproducers

logger = logging.getLogger(__name__)

REPORT_EVERY_MS = 10 * 60 * 1000
# Synapse's listeners read the events of a change one at a time. More than this many are worth
# reading into its cache together, which its own resolver does in passing.
FEWEST_PREFETCHED = 10
# What that cache holds by default.
MOST_PREFETCHED = 5000


@dataclass(frozen=True)
class Unread:
    """The state of a group. It is no mapping, so that any other use of it fails loudly."""

    group: int
    # The events that Synapse is about to store, by ID. The group may hold some.
    unsaved: dict


@dataclass(frozen=True)
class Resolved:
    """The resolution of state groups, already in the form that Synapse caches."""

    entry: _StateCacheEntry


class Resolver:
    def __init__(self, api, config: Config, mirrors: Mirrors, metrics: Metrics, directory: Path):
        self._api, self._hs, self._stores = api, api._hs, mirrors.stores
        self._config, self._mirrors, self._metrics = config, mirrors, metrics
        self._reproducers = Reproducers(api, directory)
        self._seconds = {"synapse": 0.0, "roomstate": 0.0}

    def install(self):
        synapse.state._make_state_cache_entry = make_state_cache_entry
        resolution = self._hs.get_state_resolution_handler()
        self._synapse_resolve = resolution.resolve_events_with_store
        resolution.resolve_events_with_store = self.resolve

        leave_states_unread_in_handler(self._hs.get_state_handler())

        self._store_group = self._stores.state.store_state_group
        self._stores.state.store_state_group = self.store_group

        # Only the workers that write events have this.
        if persistence := self._hs.get_storage_controllers().persistence:
            self._synapse_delta = persistence._calculate_state_delta
            persistence._calculate_state_delta = self.current_state_delta
            leave_states_unread_in_persistence(persistence)

        if self._config.cross_check:
            self._api.looping_background_call(
                self._report, REPORT_EVERY_MS, run_on_all_instances=True
            )

    async def store_group(self, event_id, room_id, prev_group, delta_ids, current_state_ids) -> int:
        """Tells the mirror what has changed. Of every hundredth group, Synapse stores all instead."""
        group = await self._store_group(event_id, room_id, prev_group, delta_ids, current_state_ids)
        if current_state_ids is None:
            self._mirrors.note_group(room_id, group, prev_group, list(delta_ids.values()))
        return group

    async def resolve(self, room_id, room_version, state_sets, event_map, state_res_store):
        """Resolves state groups, or the whole states that gaps and partial state give."""
        resolve = partial(
            self._synapse_resolve,
            room_id,
            room_version,
            event_map=event_map,
            state_res_store=state_res_store,
        )
        if len(state_sets) < 2:
            return await resolve([await self._read(state) for state in state_sets])
        kind = ResolveGroups if isinstance(state_sets[0], Unread) else ResolveMaps
        job = kind(self._stores, state_sets, dict(event_map or {}), resolve)
        return await self._answer(room_id, room_version, job)

    async def current_state_delta(self, room_id: str, current_state) -> DeltaState:
        async def by_synapse():
            return await self._synapse_delta(room_id, await self._read(current_state))

        # Only a resolution is worth loading a room for.
        room_version = self._mirrors.version_of(room_id)
        if room_version is None:
            return await by_synapse()
        job = ChangeCurrentState(current_state, by_synapse)
        delta = await self._answer(room_id, room_version, job)
        if len(job.touched) >= FEWEST_PREFETCHED:
            await self._stores.main.get_events_as_list(job.touched[:MOST_PREFETCHED])
        return delta

    async def _answer(self, room_id: str, room_version: str, job):
        start = time.monotonic()
        try:
            async with self._mirrors.use(room_id, room_version) as mirror:
                ours = await job.by_roomstate(mirror, self._mirrors.in_thread)
        except Fallback as fallback:
            self._metrics.fallbacks(fallback.reason).inc()
            ours = None
        if ours is None:
            return await job.by_synapse()
        seconds = time.monotonic() - start
        self._metrics.answers(job.name).inc()
        self._metrics.answer_seconds(job.name).inc(seconds)
        if random.random() >= self._config.cross_check:
            return ours
        return await self._check(room_id, room_version, job, ours, seconds)

    async def _check(self, room_id: str, room_version: str, job, ours, our_seconds: float):
        start = time.monotonic()
        try:
            theirs = await job.by_synapse()
        except (AssertionError, AttributeError, LookupError, TypeError, ValueError):
            # These come from what an event holds, unlike a failure of the database.
            self._disagree(room_id, room_version, job, {}, {})
            raise
        self._metrics.checked(job.name).inc()
        for name, seconds in (("roomstate", our_seconds), ("synapse", time.monotonic() - start)):
            self._seconds[name] += seconds
            self._metrics.checked_seconds(name).inc(seconds)
        answers = job.spell_out(ours), job.spell_out(theirs)
        if answers[0] != answers[1]:
            self._disagree(room_id, room_version, job, *answers)
            return theirs
        return ours if self._config.is_on else theirs

    def _disagree(self, room_id: str, room_version: str, job, ours: dict, theirs: dict):
        self._metrics.disagreements.inc()
        self._mirrors.pause(room_id, "disagreement", inf)
        logger.error("roomstate disagrees with Synapse, which resolves %s from now on", room_id)
        self._reproducers.keep(room_id, room_version, job, ours, theirs)

    async def _read(self, state):
        """The same state, with nothing `Unread` in it."""
        if isinstance(state, Unread):
            return (await self._stores.state._get_state_for_groups([state.group]))[state.group]
        if isinstance(state, ChainMap):
            return ChainMap(*[await self._read(layer) for layer in state.maps])
        return state

    async def _report(self):
        theirs, ours = self._seconds["synapse"], self._seconds["roomstate"]
        if theirs:
            message = (
                "Checked answers so far took Synapse %.1f s and roomstate %.1f s: %.1f s saved"
            )
            logger.info(message, theirs, ours, round(theirs - ours, 1) or 0)


# A job is one question that either side can answer. `spell_out` makes answers comparable, and
# `states` and `unsaved` are what a reproducer needs once Synapse has answered.


class ResolveMaps:
    name = "resolve_maps"

    def __init__(self, stores, states, unsaved: dict, synapse_resolve):
        self.states, self.unsaved = states, unsaved
        self._stores, self._synapse_resolve = stores, synapse_resolve

    async def by_roomstate(self, mirror: Mirror, in_thread):
        await mirror.require_same_copies(self.unsaved)
        lists = await in_thread(lambda: [list(state.values()) for state in self.states])
        forks = [await mirror.state_of_events(event_ids, self.unsaved) for event_ids in lists]
        largest = max(range(len(lists)), key=lambda at: len(lists[at]))

        def resolve():
            state = dict(self.states[largest])
            for key, _, new in mirror.room.diff(forks[largest], mirror.room.resolve(forks)):
                if new is None:
                    del state[key]
                else:
                    state[key] = new
            return state

        return await in_thread(resolve)

    async def by_synapse(self):
        return await self._synapse_resolve(self.states)

    def spell_out(self, state) -> dict:
        return dict(state)


class ResolveGroups(ResolveMaps):
    name = "resolve_groups"

    async def by_roomstate(self, mirror: Mirror, in_thread) -> Resolved:
        await mirror.require_same_copies(self.unsaved)
        groups = [state.group for state in self.states]
        forks = await mirror.states_of_groups(groups, self.unsaved)
        return Resolved(await in_thread(resolve_to_entry, mirror.room, dict(zip(groups, forks))))

    async def by_synapse(self) -> Resolved:
        groups = [state.group for state in self.states]
        read = await self._stores.state._get_state_for_groups(groups)
        self._by_group = {group: read[group] for group in groups}
        self.states = list(self._by_group.values())
        return Resolved(_make_state_cache_entry(await super().by_synapse(), self._by_group))

    def spell_out(self, resolved: Resolved) -> dict:
        entry = resolved.entry
        if entry._state is not None:
            return dict(entry._state)
        if entry.state_group is not None:
            return self._by_group[entry.state_group]
        return {**self._by_group[entry.prev_group], **entry.delta_ids}


class ChangeCurrentState:
    name = "current_state"
    states, unsaved = [], {}

    def __init__(self, new_state, by_synapse):
        self._new_state, self.by_synapse = new_state, by_synapse
        # The events that enter or leave the current state.
        self.touched: list[str] = []

    async def by_roomstate(self, mirror: Mirror, in_thread) -> DeltaState:
        new = await self._find(mirror, self._new_state)
        changes = await in_thread(mirror.room.diff, await mirror.current_state(), new)
        self.touched = [event_id for _, *sides in changes for event_id in sides if event_id]
        return DeltaState(
            to_delete=[key for key, _, new in changes if new is None],
            to_insert={key: new for key, _, new in changes if new is not None},
        )

    async def _find(self, mirror: Mirror, state) -> roomstate.State:
        if isinstance(state, Unread):
            return (await mirror.states_of_groups([state.group], state.unsaved))[0]
        if isinstance(state, ChainMap) and isinstance(state.maps[-1], Unread):
            changes, base = state.maps
            base, unsaved = await self._find(mirror, base), base.unsaved
            return await mirror.derive(base, list(changes.values()), [], unsaved)
        # A resolution that no group can be the base of. The room has met its events in resolving.
        return await mirror.state_of_events(list(state.values()), {})

    def spell_out(self, delta: DeltaState) -> dict:
        return {**dict.fromkeys(delta.to_delete), **delta.to_insert}


def resolve_to_entry(room: roomstate.Room, forks: dict[int, roomstate.State]) -> _StateCacheEntry:
    """Resolves groups, and names the result as briefly as Synapse's state groups allow."""
    resolved = room.resolve(list(forks.values()))
    candidates = []
    for group, state in forks.items():
        changes = room.diff(state, resolved)
        if not changes:
            return _StateCacheEntry(state=None, state_group=group)
        # A delta can only set entries.
        if all(new is not None for _, _, new in changes):
            candidates.append((group, changes))
    if not candidates:
        whole = {key: new for key, _, new in room.diff(roomstate.EMPTY, resolved)}
        return _StateCacheEntry(state=whole, state_group=None)
    group, changes = min(candidates, key=lambda candidate: len(candidate[1]))
    delta = {key: new for key, _, new in changes}
    return _StateCacheEntry(state=None, state_group=None, prev_group=group, delta_ids=delta)


def make_state_cache_entry(new_state, state_groups_ids) -> _StateCacheEntry:
    if isinstance(new_state, Resolved):
        return new_state.entry
    return _make_state_cache_entry(new_state, state_groups_ids)


async def unread_state(unsaved: dict, group: int, _everything=None) -> Unread:
    return Unread(group, unsaved)


async def unread_states(unsaved: dict, groups) -> dict[int, Unread]:
    return {group: Unread(group, unsaved) for group in groups}


def leave_states_unread_in_handler(handler):
    storage = Overlay(
        handler._state_storage_controller, get_state_for_groups=partial(unread_states, {})
    )
    handler.resolve_state_groups_for_events = partial(
        type(handler).resolve_state_groups_for_events,
        Overlay(handler, _state_storage_controller=storage),
    )


def leave_states_unread_in_persistence(persistence):
    def overlaid(unsaved: dict) -> Overlay:
        one, several = partial(unread_state, unsaved), partial(unread_states, unsaved)
        return Overlay(
            persistence,
            state_store=Overlay(persistence.state_store, _get_state_for_groups=several),
            _state_controller=Overlay(persistence._state_controller, get_state_ids_for_group=one),
        )

    def new_state_after_events(room_id, events_context, *arguments, **named):
        overlay = overlaid({event.event_id: event for event, _ in events_context})
        original = type(persistence)._get_new_state_after_events
        return original(overlay, room_id, events_context, *arguments, **named)

    persistence._get_new_state_after_events = new_state_after_events
    persistence._calculate_current_state = partial(
        type(persistence)._calculate_current_state, overlaid({})
    )
