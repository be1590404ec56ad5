# SPDX-License-Identifier: AGPL-3.0-or-later
"""The last step of a verified join, in which Synapse fetches the members in the background.

Synapse's own attempt comes first. Unless that leaves it with all of the proven state, the witnesses
are asked for the state before the join. The room stays partial until one of the two has worked.
"""

import logging
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import roomstate
from synapse.api.errors import FederationError, HttpResponseException
from synapse.crypto.event_signing import check_event_content_hash
from synapse.module_api import make_deferred_yieldable
from synapse.util.async_helpers import ObservableDeferred
from twisted.internet import defer

from .config import Config
from .copies import Copies, Stored, restore_content
from .internals import Overlay
from .metrics import Metrics
from .witnesses import PendingProofs, Proof, Unvouched, Witnesses

logger = logging.getLogger(__name__)

# How long a server has before the witnesses are asked as well, and the pause after all have failed.
PATIENCE_SECONDS = 30
# Synapse's methods on the way from an event with unknown parents to storing their states' events.
FETCHING = (
    "_compute_event_context_with_maybe_missing_prevs",
    "_get_state_ids_after_missing_prev_event",
    "_get_state_and_persist",
    "_get_events_and_persist",
)


@dataclass(frozen=True)
class Attempt:
    """The context that Synapse has worked out for a join by asking one server."""

    context: object
    # Whether that server answers for it: it was asked about every parent, and gave no blank copy.
    is_its_word: bool


class WholeStates:
    def __init__(
        self, api, config: Config, metrics: Metrics, witnesses: Witnesses, pending: PendingProofs
    ):
        self._api, self._hs, self._in_thread = api, api._hs, api.defer_to_thread
        self._config, self._metrics = config, metrics
        self._witnesses, self._pending = witnesses, pending

    def install(self):
        joining = self._hs.get_federation_handler()
        self._sync_room = joining._sync_partial_state_room
        joining._sync_partial_state_room = self.sync_room
        self._receiving = receiving = self._hs.get_federation_event_handler()
        self._context_of = receiving._compute_event_context_with_maybe_missing_prevs
        receiving._compute_event_context_with_maybe_missing_prevs = self.context_of

    async def sync_room(self, initial_destination, other_destinations, room_id):
        """The contact has named the servers to ask, and Synapse would go through them only once."""
        witnesses = self._pending.witnesses_of(room_id) if self._config.is_on else set()
        servers, store = {*other_destinations, *witnesses}, self._hs.get_datastores().main
        while True:
            try:
                await self._sync_room(initial_destination, servers, room_id)
                break
            except FederationError:
                if not (witnesses and await store.is_host_joined(room_id, self._api.server_name)):
                    raise
            logger.warning("The members of %s are asked for again soon", room_id)
            await self._api.sleep(PATIENCE_SECONDS)
        await self._pending.forget(room_id)

    async def context_of(self, dest: str, event):
        proof = self._pending.of(event.event_id)
        if proof is None:
            return await self._context_of(dest, event)
        if not self._config.is_on:
            attempt = await self._attempt(dest, event)
            with suppress(Unvouched):
                await self._check(attempt, dest, event, proof)
            return attempt.context
        start = partial(self._api.run_as_background_process, "roomstate_whole_state")
        attempt = ObservableDeferred(start(self._attempt_or_none, dest, event))
        while True:
            with suppress(defer.TimeoutError):
                ended = attempt.observe().addTimeout(PATIENCE_SECONDS, self._hs.get_reactor())
                await make_deferred_yieldable(ended)
            has_ended = attempt.has_called()
            try:
                outcome = attempt.get_result() if has_ended else None
                return await self._check(outcome, dest, event, proof)
            except Unvouched as error:
                if has_ended:
                    raise FederationError("ERROR", 403, str(error), event.event_id) from None

    async def _attempt_or_none(self, dest: str, join) -> Attempt | None:
        try:
            return await self._attempt(dest, join)
        except Exception as error:
            logger.warning("%s gives no whole state for %s: %s", dest, join.room_id, error)
            return None

    async def _attempt(self, dest: str, join) -> Attempt:
        """Keeps blank state events out of the database, where they could get others rejected."""
        receiving, blank = self._receiving, set()

        async def store_unless_blank(room_id: str, events):
            events = list(events)
            found = (it for it in events if it.is_state() and not check_event_content_hash(it))
            blank.update(await self._in_thread(set, (it.event_id for it in found)))
            if self._config.is_on:
                events = [event for event in events if event.event_id not in blank]
            return await receiving._auth_and_persist_outliers(room_id, events)

        overlay = Overlay(receiving, _auth_and_persist_outliers=store_unless_blank)
        for name in FETCHING:
            setattr(overlay, name, partial(getattr(type(receiving), name), overlay))
        held = await self._hs.get_datastores().main.have_events_in_timeline(join.prev_event_ids())
        context = await overlay._compute_event_context_with_maybe_missing_prevs(dest, join)
        return Attempt(context, is_its_word=not held and not blank)

    async def _check(self, attempt: Attempt | None, dest: str, join, proof: Proof):
        """The join's context in the proven state. In `shadow` mode, it only counts and logs."""
        if attempt and attempt.context.partial_state:
            # Synapse comes back to the join once its parents have their members.
            return attempt.context
        given = await attempt.context.get_prev_state_ids() if attempt else {}
        is_proven = await self._is_proven(given, proof)
        if is_proven and await self._is_stored(given, set()):
            self._count(join, is_verified=True)
            return attempt.context

        state, copies = await self._ask_witnesses(join, proof)
        lacking = await self._in_thread(copies.lacking, state.values())
        if attempt and attempt.is_its_word and not is_proven and not lacking:
            self._metrics.lies("state_ids").inc()
            logger.error("%s has given a false whole state for %s", dest, join.room_id)
        redacted = lacking & copies.events.keys()
        if self._config.is_on:
            return await self._store(join, state, copies, redacted)
        self._count(join, is_verified=is_proven and await self._is_stored(state, redacted))
        return attempt.context

    async def _ask_witnesses(self, join, proof: Proof) -> tuple[dict, Copies]:
        """The proven state, and copies of those of its events that Synapse does not have whole."""
        state, copies = {}, Copies(self._api)

        async def ask(witness: str) -> bool:
            answer = await self._fetch_state(witness, join)
            entries = (((it.type, it.state_key), it.event_id) for it in answer.state)
            given = await self._in_thread(dict, entries)
            if not await self._is_proven(given, proof):
                self._metrics.lies("witness").inc()
                raise ValueError("its state is not the proven one")
            state.update(given)
            events = [*answer.state, *answer.auth_events]
            unread = (it.event_id for it in events if it.event_id not in copies.sound)
            copies.sound |= (await Stored.read(self._api, await self._in_thread(set, unread))).whole
            await copies.add_unchecked(events, witness)
            return not await self._in_thread(copies.lacking, state.values())

        await self._witnesses.ask_in_turn(proof, ask)
        return state, copies

    async def _fetch_state(self, witness: str, join):
        client, version = self._hs.get_federation_client(), join.room_version
        fetch = client.transport_layer.get_room_state
        try:
            return await fetch(version, witness, join.room_id, join.event_id)
        except HttpResponseException:
            # The contact may have kept the join to itself.
            await client._do_send_join(version, witness, join, omit_members=True)
            return await fetch(version, witness, join.room_id, join.event_id)

    async def _store(self, join, state: dict, copies: Copies, redacted: set[str]):
        """Like Synapse, this leaves out of the state what cannot be stored, as for a lost key."""
        needed = await self._in_thread(copies.with_auth_chain, state.values())
        redacted = redacted | await restore_content(self._api, join.room_id, copies, needed)
        await self._receiving._auth_and_persist_outliers(join.room_id, copies.held(needed))
        stored = await Stored.read(self._api, state.values())
        self._count(join, is_verified=stored.has_all(state.values(), redacted))
        held = stored.whole | stored.blank | stored.rejected
        state = await self._in_thread(dict, (it for it in state.items() if it[1] in held))
        return await self._hs.get_state_handler().compute_event_context(
            join, state_ids_before_event=state, partial_state=False
        )

    async def _is_proven(self, state, proof: Proof) -> bool:
        entries = await self._in_thread(list, state.items())
        return await self._in_thread(roomstate.is_state, entries, proof.state_hash)

    async def _is_stored(self, state, redacted: set[str]) -> bool:
        return (await Stored.read(self._api, state.values())).has_all(state.values(), redacted)

    def _count(self, join, is_verified: bool):
        self._metrics.whole_states("verified" if is_verified else "incomplete").inc()
        if not is_verified:
            logger.warning("Synapse lacks a part of the whole state of %s", join.room_id)
