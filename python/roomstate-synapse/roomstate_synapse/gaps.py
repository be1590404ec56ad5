# SPDX-License-Identifier: AGPL-3.0-or-later
"""The state before an event with a parent in a gap, while Synapse fetches a room's members.

The witnesses sign the state after that parent, as they did for the join. If they do not know the
parent, either they are behind or the contact keeps it to itself, so that the room stays partial.
Nothing tells the two apart. So Synapse tries again, under `unverifiable: refuse` for as long as it
takes. Otherwise it keeps what the room's servers say after a while, as it would without the module.
A state that rests on that is not called verified.
"""

import logging
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field

from synapse.events import EventBase
from synapse.events.snapshot import EventContext
from synapse.module_api import ModuleApi
from synapse.storage.databases.main.events_worker import EventRedactBehaviour

from . import patience
from .config import Config
from .copies import REDACTION, Copies
from .internals import Overlay
from .proven_states import ProvenStates, State
from .witnesses import MOST_CONTACTS, Unvouched, Witnesses

logger = logging.getLogger(__name__)

ContextOf = Callable[[str, EventBase], Awaitable[EventContext]]


@dataclass
class RoomServers:
    """The servers that Synapse may ask about one room. The contact has named them."""

    names: Iterable[str]
    # Each is waited for once, however many events with gaps the contact sends.
    silent: set[str] = field(default_factory=set)
    # Until when the witnesses are given time to catch up.
    deadline: float | None = None


class Gaps:
    def __init__(
        self,
        api: ModuleApi,
        config: Config,
        witnesses: Witnesses,
        states: ProvenStates,
        context_of: ContextOf,
    ) -> None:
        """`context_of` is Synapse's own function."""
        self._api, self._hs, self._config = api, api._hs, config
        self._witnesses, self._states, self._context_of = witnesses, states, context_of

    async def context_of(
        self, event: EventBase, lacking: set[str], contact: str, servers: RoomServers
    ) -> tuple[EventContext, list[str]]:
        """Also gives the outcomes of the states that it rests on. Raises `Unvouched`."""
        proven, outcomes = {}, []
        for parent in lacking:
            if found := await self._proven_after(event, parent, contact):
                proven[parent] = found[0]
                outcomes.append(found[1])
        if proven.keys() == lacking:
            return await self._merge(event, proven), outcomes

        servers.deadline = servers.deadline or time.monotonic() + patience.PATIENCE_SECONDS
        if self._config.refuses_unverified or time.monotonic() < servers.deadline:
            raise Unvouched(f"the witnesses lack a parent of {event.event_id}")
        context = await self._from_servers(event, servers)
        if not context:
            logger.warning("%s keeps the state that came with it", event.event_id)
        said = await (context.get_prev_state_ids() if context else self._state_on_arrival(event))
        if proven or not context:
            context = await self._merge(event, dict.fromkeys(lacking, said) | proven)
        if not await self._is_as_after_a_parent(event, lacking, context):
            outcomes.append("unverified")
        return context, outcomes

    async def _proven_after(
        self, child: EventBase, parent_id: str, contact: str
    ) -> tuple[State, str] | None:
        """None if `threshold` witnesses have no state there that counts."""
        room_id, store = child.room_id, self._hs.get_datastores().main
        ask_for_ids = self._hs.get_federation_client().get_room_state_ids

        async def ask(witness: str) -> tuple[list[str], EventBase]:
            ids, _ = await self._states.ask_as_member(ask_for_ids, witness, room_id, parent_id)
            return ids, await self._parent(child, parent_id, witness)

        # This comes first, since a witness waits for an event before it declines to sign.
        if not (hint := await self._witnesses.ask_any(ask, contact)):
            return None
        try:
            proof = await self._witnesses.prove(child, [parent_id], contact)
        except Unvouched as error:
            if error.is_beyond_gap:
                return None
            raise
        ids, parent = hint
        known = await store.get_metadata_for_events(ids)
        entries = {(it.event_type, it.state_key): event_id for event_id, it in known.items()}
        before = {key: it for key, it in entries.items() if key[1] is not None}
        state = await self._states.fitting(before, proof, parent)
        if state and await self._states.is_stored(state, set()):
            return state, proof.outcome(is_stored=True)
        fetched = await self._states.fetch(parent, proof, is_after=True)
        if parent.type != REDACTION:
            fetched.copies.events.setdefault(parent_id, parent)
            fetched.lacking.discard(parent_id)  # No witness has said that it is redacted.
        state, is_stored = await self._states.store(room_id, fetched)
        return state, proof.outcome(is_stored)

    async def _parent(self, child: EventBase, parent_id: str, witness: str) -> EventBase:
        """Synapse has usually stored it as an outlier."""
        store, as_is = self._hs.get_datastores().main, EventRedactBehaviour.as_is
        if stored := await store.get_event(parent_id, as_is, allow_rejected=True, allow_none=True):
            return stored
        client, copies = self._hs.get_federation_client(), Copies(self._api)
        if pulled := await client.get_pdu([witness], parent_id, child.room_version):
            await copies.add_checked([pulled.pdu])
        return copies.events[parent_id]

    async def _from_servers(self, event: EventBase, servers: RoomServers) -> EventContext | None:
        for server in list(dict.fromkeys(servers.names))[:MOST_CONTACTS]:
            if server not in servers.silent:
                question = patience.Question(self._api, self._context_of, server, event)
                if context := await question.answer():
                    return context
                if not question.has_ended:
                    servers.silent.add(server)
        return None

    async def _state_on_arrival(self, event: EventBase) -> State:
        """It has the whole state at the gap in it, as the event's sender gave that."""
        states = self._hs.get_storage_controllers().state
        state = dict(await states.get_state_ids_for_event(event.event_id, await_full_state=False))
        if event.is_state() and state.get(key := (event.type, event.state_key)) == event.event_id:
            del state[key]
            if replaced := event.unsigned.get("replaces_state"):
                state[key] = replaced
        return state

    async def _merge(self, event: EventBase, after_lacking: dict[str, State]) -> EventContext:
        """Has Synapse resolve these states with those of the parents that it holds.

        It pulls nothing, so it need not back off from events whose last pull has failed.
        """

        async def state_after(_server: str, _room_id: str, parent: str) -> State:
            return after_lacking[parent]

        async def no_events(*_: object) -> dict[str, int]:
            return {}

        receiving = self._hs.get_federation_event_handler()
        store = Overlay(receiving._store, get_event_ids_to_not_pull_from_backoff=no_events)
        own = Overlay(receiving, _store=store, _get_state_ids_after_missing_prev_event=state_after)
        return await type(receiving)._compute_event_context_with_maybe_missing_prevs(own, "", event)

    async def _is_as_after_a_parent(
        self, event: EventBase, lacking: set[str], context: EventContext
    ) -> bool:
        """Whether nothing from the gap has entered the state."""
        held = set(event.prev_event_ids()) - lacking
        states = self._hs.get_storage_controllers().state
        after_held = await states.get_state_groups_ids(event.room_id, held, await_full_state=False)
        return dict(await context.get_prev_state_ids()) in map(dict, after_held.values())
