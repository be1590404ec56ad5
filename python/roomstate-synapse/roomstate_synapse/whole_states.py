# SPDX-License-Identifier: AGPL-3.0-or-later
"""The last step of a verified join, in which Synapse fetches the members in the background.

Synapse's own attempt comes first. Unless that leaves it with all of the proven state, the witnesses
are asked for the state before the join. The room stays partial until one of the two has worked.
"""

import logging
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from synapse.api.constants import EventTypes
from synapse.api.errors import FederationError

from . import database, patience
from .config import Config
from .copies import REDACTION, is_blank
from .gaps import Gaps, RoomServers
from .internals import Overlay
from .metrics import Metrics
from .pending import PendingJoin, PendingJoins, worst
from .proven_states import ProvenStates
from .witnesses import Proof, Unvouched, Witnesses

logger = logging.getLogger(__name__)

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
    # The events that it gave without their content.
    blank: set[str]
    # Whether that server answers for it: it was asked about every parent, and gave no blank copy.
    is_its_word: bool


class WholeStates:
    def __init__(
        self, api, config: Config, metrics: Metrics, witnesses: Witnesses, pending: PendingJoins
    ):
        self._api, self._hs, self._in_thread = api, api._hs, api.defer_to_thread
        self._config, self._metrics = config, metrics
        self._witnesses, self._pending = witnesses, pending
        self._states = ProvenStates(api, metrics, witnesses, pending)
        # By room whose members are being fetched: the server joined through, and all to ask.
        self._syncs: dict[str, tuple[str, RoomServers]] = {}

    def install(self):
        joining = self._hs.get_federation_handler()
        self._sync_room = joining._sync_partial_state_room
        joining._sync_partial_state_room = self.sync_room
        self._store = self._hs.get_datastores().main
        self._receiving = receiving = self._hs.get_federation_event_handler()
        self._context_of = receiving._compute_event_context_with_maybe_missing_prevs
        receiving._compute_event_context_with_maybe_missing_prevs = self.context_of
        self._gaps = Gaps(self._api, self._config, self._witnesses, self._states, self._context_of)

    async def sync_room(self, initial_destination, other_destinations, room_id):
        """Synapse would go through the room's servers only once, and give up at any other failure."""
        contact = initial_destination or ""
        servers = RoomServers([*filter(None, [contact]), *sorted(other_destinations)])
        self._syncs[room_id] = contact, servers
        try:
            while not await self._sync_once(initial_destination, other_destinations, room_id):
                await self._api.sleep(patience.PATIENCE_SECONDS)
        finally:
            del self._syncs[room_id]
        joins = self._pending.in_room(room_id)
        if checked := [join for join in joins if join.outcome]:
            outcome = worst(*(join.outcome for join in checked))
            self.report(room_id, checked[0].proof, outcome, sum(not it.is_counted for it in checked))
        await self._pending.forget(joins)

    def report(self, room_id: str, proof: Proof, outcome: str, joins: int):
        """Synapse has the room's whole state. Nothing else calls a join verified."""
        self._metrics.whole_states(outcome).inc()
        self._metrics.joins(outcome).inc(joins)
        if outcome == "incomplete":
            logger.warning("Synapse lacks a part of the whole state of %s", room_id)
        elif outcome == "unverified":
            logger.warning("The state of %s has entries that no witness has signed", room_id)
        else:
            word = f", on the word of {proof.sources}" if proof.sources else ""
            logger.info("The join of %s is %s by %s%s", room_id, outcome, proof.witnesses, word)

    async def _sync_once(self, initial_destination, other_destinations, room_id) -> bool:
        try:
            await self._sync_room(initial_destination, other_destinations, room_id)
            return True
        except Exception as error:
            if not self._config.is_on or await self._has_left(room_id):
                raise
            logger.warning("The members of %s are asked for again soon: %r", room_id, error)
            return False

    async def _has_left(self, room_id: str) -> bool:
        """A database that is away is no sign of that."""
        with suppress(Exception):
            return not await self._store.is_host_joined(room_id, self._api.server_name)
        return False

    async def context_of(self, dest: str, event):
        """Where the witnesses cannot tell, it fails so that Synapse tries again."""
        try:
            if await self._keeps_room_partial(event):
                return await self._context_for_members(dest, event)
        except Unvouched as error:
            raise FederationError("ERROR", 403, str(error), event.event_id) from None
        return await self._context_of(dest, event)

    async def _keeps_room_partial(self, event) -> bool:
        """Whether Synapse has come back to an event for its members."""
        return event.room_id in self._syncs and await self._store.db_pool.runInteraction(
            "roomstate_is_partial", database.is_partial, event.event_id
        )

    async def _context_for_members(self, dest: str, event):
        contact, servers = self._syncs[event.room_id]
        joins = self._pending.in_room(event.room_id)
        # Synapse sets that flag only on its own joins through another server.
        if not event.internal_metadata.should_proactively_send():
            pending = self._pending.get(event.event_id) or await self._prove_again(event, contact)
            if pending:
                return await self._context_of_join(dest, event, pending)
            await self._pending.note(joins, "unverified")
            return await self._context_of(dest, event)
        parents = set(event.prev_event_ids())
        lacking = parents - await self._store.have_events_in_timeline(parents)
        if not (lacking and self._config.is_on and (joins or await self._must_check(event, contact))):
            return await self._context_of(dest, event)
        context, outcomes = await self._gaps.context_of(event, lacking, contact, servers)
        for outcome in outcomes:
            await self._pending.note(joins, outcome)
        return context

    async def _prove_again(self, join, contact: str) -> PendingJoin | None:
        """Its proof is lost, or the witnesses could not give one. None if it may do without."""
        try:
            proof = await self._witnesses.prove(join, join.prev_event_ids(), contact)
        except Unvouched as error:
            if self._config.refuses(error.lacks_room):
                raise
            logger.warning("The members of %s are not verified: %s", join.room_id, error)
            return None
        with suppress(OSError):
            await self._pending.add(join, proof, is_counted=True)
        return self._pending.get(join.event_id)

    async def _must_check(self, event, contact: str) -> bool:
        """For a room without a proof, which may have been lost."""
        try:
            await self._witnesses.require_room(event.room_id, contact)
        except Unvouched as error:
            return self._config.refuses(error.lacks_room)
        return True

    async def _context_of_join(self, dest: str, join, pending: PendingJoin):
        if not self._config.is_on:
            attempt = await self._attempt(dest, join)
            with suppress(Unvouched):
                await self._check(attempt, dest, join, pending)
            return attempt.context
        question = patience.Question(self._api, self._attempt, dest, join)
        while True:
            attempt, has_ended = await question.answer(), question.has_ended
            try:
                return await self._check(attempt, dest, join, pending)
            except Unvouched:
                if has_ended:
                    raise

    async def _attempt(self, dest: str, join) -> Attempt:
        """Keeps blank state events out of the database, where they could get others rejected.

        Redactions stay out too, which would blank an entry although the room never obeyed them.
        """
        receiving, blank = self._receiving, set()

        async def store_unless_blank(room_id: str, events):
            events = list(events)
            found = (it for it in events if it.is_state() and is_blank(it))
            blank.update(await self._in_thread(set, (it.event_id for it in found)))
            if self._config.is_on:
                events = [it for it in events if it.event_id not in blank and it.type != REDACTION]
            return await receiving._auth_and_persist_outliers(room_id, events)

        overlay = Overlay(receiving, _auth_and_persist_outliers=store_unless_blank)
        for name in FETCHING:
            setattr(overlay, name, partial(getattr(type(receiving), name), overlay))
        held = await self._hs.get_datastores().main.have_events_in_timeline(join.prev_event_ids())
        context = await overlay._compute_event_context_with_maybe_missing_prevs(dest, join)
        return Attempt(context, blank, is_its_word=not held and not blank)

    async def _check(self, attempt: Attempt | None, dest: str, join, pending: PendingJoin):
        """The join's context in the proven state. In `shadow` mode, it only counts and logs."""
        if attempt and attempt.context.partial_state:
            # Synapse comes back to the join once its parents have their members.
            return attempt.context
        proof, states = pending.proof, self._states
        given = await attempt.context.get_prev_state_ids() if attempt else {}
        is_proven = bool(await states.fitting(given, proof))
        if is_proven and await states.is_stored(given, set()):
            await self._pending.note([pending], proof.outcome(is_stored=True))
            return attempt.context

        fetched = await states.fetch(join, proof, blank=attempt.blank if attempt else ())
        doubted = await self._doubted_entries(given, fetched.state, proof)
        if attempt and attempt.is_its_word and not (is_proven or fetched.lacking or doubted):
            self._metrics.lies("state_ids").inc()
            logger.error("%s has given a false whole state for %s", dest, join.room_id)
        if not self._config.is_on:
            is_stored = is_proven and await states.is_stored(fetched.state, fetched.redacted)
            await self._pending.note([pending], proof.outcome(is_stored))
            return attempt.context
        state, is_stored = await states.store(join.room_id, fetched)
        is_stored = is_stored and bool(attempt or not proof.doubted)
        if doubted and self._config.refuses_unverified:
            is_stored, doubted = False, {}
        await self._pending.note([pending], "unverified" if doubted else proof.outcome(is_stored))
        return await self._hs.get_state_handler().compute_event_context(
            join, state_ids_before_event=state | doubted, partial_state=False
        )

    async def _doubted_entries(self, given, proven: dict, proof: Proof) -> dict:
        """The contact's members that Synapse accepts, and that the witnesses reject but doubt.

        None takes the place of a proven entry, unless that is its user's own leave.
        """
        doubted, entries = set(proof.doubted), {}
        named = doubted.intersection(given.values()) if doubted else ()
        for event in await self._store.get_events_as_list(named, allow_rejected=False):
            key = (event.type, event.state_key)
            if event.type == EventTypes.Member and await self._is_vacant(proven.get(key)):
                entries[key] = event.event_id
        return entries

    async def _is_vacant(self, membership: str | None) -> bool:
        if membership is None:
            return True
        event = await self._store.get_event(membership, allow_none=True)
        return bool(event) and event.membership == "leave" and event.sender == event.state_key
