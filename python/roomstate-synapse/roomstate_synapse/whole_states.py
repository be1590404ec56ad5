# SPDX-License-Identifier: AGPL-3.0-or-later
"""The last step of a verified join, in which Synapse fetches the members in the background.

Synapse's own attempt comes first. Unless that leaves it with all of the proven state, the witnesses
are asked for the state before the join. The room stays partial until one of the two has worked.
"""

import logging
import time
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import roomstate
from synapse.api.errors import FederationError, HttpResponseException
from synapse.crypto.event_signing import check_event_content_hash
from synapse.module_api import make_deferred_yieldable
from synapse.util.async_helpers import ObservableDeferred
from twisted.internet import defer

from . import database
from .config import Config
from .copies import REDACTION, Copies, Stored, restore_content
from .internals import Overlay
from .metrics import Metrics
from .witnesses import PendingProofs, Proof, Unvouched, Witnesses, is_not_found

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
        # By room: what the state before its join is called. It counts once the room is whole.
        self._verdicts: dict[str, str] = {}
        # By room: until when servers are waited for at gaps that the witnesses know nothing of.
        self._deadlines: dict[str, float] = {}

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
        self._deadlines.pop(room_id, None)
        if outcome := self._verdicts.pop(room_id, None):
            self._metrics.whole_states(outcome).inc()

    async def context_of(self, dest: str, event):
        proof = self._pending.of(event.event_id)
        if proof is None and await self._keeps_room_partial(event):
            return await self._context_behind_gap(dest, event)
        if proof is None:
            return await self._context_of(dest, event)
        if not self._config.is_on:
            attempt = await self._attempt(dest, event)
            with suppress(Unvouched):
                await self._check(attempt, dest, event, proof)
            return attempt.context
        attempt = self._start(self._attempt, dest, event)
        while True:
            await self._wait(attempt, PATIENCE_SECONDS)
            has_ended = attempt.has_called()
            try:
                outcome = attempt.get_result() if has_ended else None
                return await self._check(outcome, dest, event, proof)
            except Unvouched as error:
                if has_ended:
                    raise FederationError("ERROR", 403, str(error), event.event_id) from None

    async def _keeps_room_partial(self, event) -> bool:
        """Whether Synapse has come back to an event of a verified join's room for its members."""
        if not (self._config.is_on and self._pending.witnesses_of(event.room_id)):
            return False
        pool = self._hs.get_datastores().main.db_pool
        return await pool.runInteraction(
            "roomstate_is_partial", database.is_partial, event.event_id
        )

    async def _context_behind_gap(self, dest: str, event):
        """The contact must not be able to keep the room partial, with an event that it alone knows.

        Where the witnesses lack a parent and `dest` gives no state in time, the other parents count.
        """
        store, parents = self._hs.get_datastores().main, set(event.prev_event_ids())
        held = await store.have_events_in_timeline(parents)
        if held == parents:
            return await self._context_of(dest, event)
        if context := await self._context_from_witnesses(event, parents - held):
            return context
        deadline = self._deadlines.setdefault(event.room_id, time.monotonic() + PATIENCE_SECONDS)
        if (seconds := deadline - time.monotonic()) > 0:
            attempt = self._start(self._context_of, dest, event)
            await self._wait(attempt, seconds)
            if attempt.has_called() and attempt.get_result():
                return attempt.get_result()
        logger.warning("Nobody gives the state at all parents of %s", event.event_id)
        states = self._hs.get_state_handler()
        state = await states.resolve_state_groups_for_events(event.room_id, held, False)
        state = await state.get_state(self._hs.get_storage_controllers().state)
        is_partial = any((await store.get_partial_state_events(held)).values())
        return await states.compute_event_context(event, state, is_partial)

    async def _context_from_witnesses(self, event, lacking: set[str]):
        """None if `threshold` witnesses have no state at one of those parents."""
        ask_for_ids, found = self._hs.get_federation_client().get_room_state_ids, []

        async def ask(witness: str) -> bool:
            try:
                for parent in lacking:
                    await self._ask_as_member(ask_for_ids, witness, event.room_id, parent)
            except HttpResponseException as error:
                if is_not_found(error):
                    return False
                raise
            found.append(await self._context_of(witness, event))
            return True

        try:
            await self._witnesses.ask_in_turn(self._pending.witnesses_of(event.room_id), ask)
        except Unvouched as error:
            raise FederationError("ERROR", 403, str(error), event.event_id) from None
        return found[0] if found else None

    def _start(self, ask, dest: str, event) -> ObservableDeferred:
        """Asks a server in the background. The result is None if that fails."""

        async def ask_or_fail():
            try:
                return await ask(dest, event)
            except Exception as error:
                logger.warning("%s gives no state before %s: %s", dest, event.event_id, error)
                return None

        start = self._api.run_as_background_process
        return ObservableDeferred(start("roomstate_whole_state", ask_or_fail))

    async def _wait(self, attempt: ObservableDeferred, seconds: float):
        with suppress(defer.TimeoutError):
            ended = attempt.observe().addTimeout(seconds, self._hs.get_reactor())
            await make_deferred_yieldable(ended)

    async def _attempt(self, dest: str, join) -> Attempt:
        """Keeps blank state events out of the database, where they could get others rejected.

        Redactions stay out too, which would blank an entry although the room never obeyed them.
        """
        receiving, blank = self._receiving, set()

        async def store_unless_blank(room_id: str, events):
            events = list(events)
            found = (it for it in events if it.is_state() and not check_event_content_hash(it))
            blank.update(await self._in_thread(set, (it.event_id for it in found)))
            if self._config.is_on:
                events = [it for it in events if it.event_id not in blank and it.type != REDACTION]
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
            self._note(join, proof, is_stored=True)
            return attempt.context

        state, copies = await self._ask_witnesses(join, proof)
        lacking = await self._in_thread(copies.lacking, state.values())
        if attempt and attempt.is_its_word and not is_proven and not lacking:
            self._metrics.lies("state_ids").inc()
            logger.error("%s has given a false whole state for %s", dest, join.room_id)
        redacted = lacking & copies.events.keys()
        if self._config.is_on:
            return await self._store(join, proof, state, copies, redacted)
        self._note(join, proof, is_stored=is_proven and await self._is_stored(state, redacted))
        return attempt.context

    async def _ask_witnesses(self, join, proof: Proof) -> tuple[dict, Copies]:
        """The proven state, and copies of those of its events that Synapse does not have whole."""
        state, copies = {}, Copies(self._api)
        transport = self._hs.get_federation_client().transport_layer
        ask_for_state = partial(transport.get_room_state, join.room_version)

        async def ask(witness: str) -> bool:
            answer = await self._ask_as_member(ask_for_state, witness, join.room_id, join.event_id)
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

        await self._witnesses.ask_in_turn(proof.witnesses, ask)
        return state, copies

    async def _ask_as_member(self, ask, witness: str, room_id: str, event_id: str):
        """A witness answers only servers in the room, and the contact may have kept our join."""
        with suppress(HttpResponseException):
            return await ask(witness, room_id, event_id)
        client, store = self._hs.get_federation_client(), self._hs.get_datastores().main
        for join in await store.get_events_as_list(self._pending.joins_of(room_id)):
            with suppress(HttpResponseException):
                await client._do_send_join(join.room_version, witness, join, omit_members=True)
        return await ask(witness, room_id, event_id)

    async def _store(self, join, proof: Proof, state: dict, copies: Copies, redacted: set[str]):
        """Like Synapse, this leaves out of the state what cannot be stored, as for a lost key."""
        needed = await self._in_thread(copies.with_auth_chain, state.values())
        await restore_content(self._api, join.room_id, copies, needed)
        await self._receiving._auth_and_persist_outliers(join.room_id, copies.held(needed))
        stored = await Stored.read(self._api, state.values())
        self._note(join, proof, is_stored=stored.has_all(state.values(), redacted))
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

    def _note(self, join, proof: Proof, is_stored: bool):
        self._verdicts[join.room_id] = proof.outcome(is_stored)
        if not is_stored:
            logger.warning("Synapse lacks a part of the whole state of %s", join.room_id)
