# SPDX-License-Identifier: AGPL-3.0-or-later
"""Fetches a state whose hash the witnesses have signed, and has Synapse store its events."""

from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import roomstate
from synapse.api.errors import HttpResponseException
from synapse.events import EventBase
from synapse.module_api import ModuleApi

from .copies import Copies, Stored, restore_content
from .metrics import Metrics
from .pending import PendingJoins
from .witnesses import Proof, Witnesses

# Event IDs, by type and state key.
State = dict[tuple[str, str], str]
T = TypeVar("T")


@dataclass(frozen=True)
class Fetched:
    state: State
    # Of the events that Synapse does not have whole.
    copies: Copies
    # Those of its events and their auth chains that are absent or blank.
    lacking: set[str]

    @property
    def redacted(self) -> set[str]:
        return self.lacking & self.copies.events.keys()


class ProvenStates:
    def __init__(
        self, api: ModuleApi, metrics: Metrics, witnesses: Witnesses, pending: PendingJoins
    ) -> None:
        self._api, self._hs, self._in_thread = api, api._hs, api.defer_to_thread
        self._metrics, self._witnesses, self._pending = metrics, witnesses, pending

    async def fetch(
        self, event: EventBase, proof: Proof, is_after: bool = False, blank: Collection[str] = ()
    ) -> Fetched:
        """The proven state before an event, or after it. Raises `Unvouched`.

        Of the events in `blank`, some server has given a copy without content.
        """
        state: State = {}
        copies = Copies(self._api)
        copies.note_blank(blank)
        transport = self._hs.get_federation_client().transport_layer
        ask_for_state = partial(transport.get_room_state, event.room_version)

        async def ask(witness: str) -> Collection[str]:
            answer = await self.ask_as_member(ask_for_state, witness, event.room_id, event.event_id)
            entries = (((it.type, it.state_key), it.event_id) for it in answer.state)
            before = await self._in_thread(dict, entries)
            if not (given := await self.fitting(before, proof, event if is_after else None)):
                self._metrics.lies("witness").inc()
                raise ValueError("its state is not the proven one")
            state.update(given)
            events = [*answer.state, *answer.auth_events]
            unread = (it.event_id for it in (*events, event) if it.event_id not in copies.sound)
            stored = await Stored.read(self._api, await self._in_thread(set, unread))
            copies.sound |= stored.whole
            copies.note_blank(stored.blank)
            redacted = await self._witnesses.redacted(witness, event.room_id)
            await copies.add_unchecked(events, witness, redacted)
            return state.values()

        await self._witnesses.gather(proof, copies, ask)
        return Fetched(state, copies, await self._in_thread(copies.lacking, state.values()))

    async def store(self, room_id: str, fetched: Fetched) -> tuple[State, bool]:
        """Like Synapse, this leaves out of the state what cannot be stored, as for a lost key.

        Also says whether Synapse has all of it.
        """
        state, copies = fetched.state, fetched.copies
        needed = await self._in_thread(copies.with_auth_chain, state.values())
        await restore_content(self._api, room_id, copies, needed)
        receiving = self._hs.get_federation_event_handler()
        await receiving._auth_and_persist_outliers(room_id, copies.held(needed))
        stored = await Stored.read(self._api, state.values())
        held = stored.whole | stored.blank | stored.rejected
        kept = await self._in_thread(dict, (it for it in state.items() if it[1] in held))
        return kept, stored.has_all(state.values(), fetched.redacted)

    async def fitting(
        self, before: Mapping[tuple[str, str], str], proof: Proof, event: EventBase | None = None
    ) -> State | None:
        """This state, if it is the proven one. Or else with `event`, if that makes it so."""
        state = await self._in_thread(dict, before)
        if await self._is_proven(state, proof):
            return state
        if event is None or not event.is_state():
            return None
        state[event.type, event.state_key] = event.event_id
        return state if await self._is_proven(state, proof) else None

    async def is_stored(self, state: State, redacted: set[str]) -> bool:
        return (await Stored.read(self._api, state.values())).has_all(state.values(), redacted)

    async def ask_as_member(
        self,
        ask: Callable[[str, str, str], Awaitable[T]],
        witness: str,
        room_id: str,
        event_id: str,
    ) -> T:
        """A witness answers only servers in the room, and the contact may have kept our join."""
        with suppress(HttpResponseException):
            return await ask(witness, room_id, event_id)
        client, store = self._hs.get_federation_client(), self._hs.get_datastores().main
        joins = [join.event_id for join in self._pending.in_room(room_id)]
        for join in await store.get_events_as_list(joins):
            with suppress(HttpResponseException):
                await client._do_send_join(join.room_version, witness, join, omit_members=True)
        return await ask(witness, room_id, event_id)

    async def _is_proven(self, state: State, proof: Proof) -> bool:
        entries = await self._in_thread(list, state.items())
        return await self._in_thread(roomstate.is_state, entries, proof.state_hash)
