# SPDX-License-Identifier: AGPL-3.0-or-later
"""Verifies joins of rooms on other servers, which may be stock Synapses.

    beside make_join    the witnesses' keys are fetched, which opens the connections to them
    after make_join     the witnesses prove the hash of the state at the template's `prev_events`
    after send_join     all that the answer holds but members must be exactly that state's
    after /state_ids    so must the whole state that Synapse has worked out before the join

Synapse's own checks all still run. In `shadow` mode nothing is refused.
"""

import logging
from collections import defaultdict
from pathlib import Path

import roomstate
from synapse.api.errors import Codes, FederationError, SynapseError

from .config import Config
from .internals import Overlay
from .metrics import Metrics
from .witnesses import PendingProofs, Proof, Unvouched, Witnesses

logger = logging.getLogger(__name__)

# How many servers are asked for a template that the witnesses can vouch for.
MOST_CONTACTS = 3
# Synapse drops events whose signatures it cannot check. It must not lose these that way.
ESSENTIAL_KEYS = {("m.room.create", ""), ("m.room.power_levels", ""), ("m.room.join_rules", "")}


class FalseState(SynapseError):
    """A server has answered `send_join` with another state than the witnesses have signed."""

    def __init__(self, liar: str):
        super().__init__(502, f"{liar} has given a false state for the room", Codes.UNKNOWN)
        self.liar = liar


class Joins:
    def __init__(self, api, config: Config, metrics: Metrics, directory: Path):
        self._hs, self._in_thread = api._hs, api.defer_to_thread
        self._config, self._metrics = config, metrics
        self._witnesses = Witnesses(api, config, metrics)
        self._pending = PendingProofs(api, directory)
        # By the join's event ID, between make_join and send_join.
        self._proven: dict[str, Proof] = {}

    def install(self):
        joining = self._hs.get_federation_handler()
        self._join, joining.do_invite_join = joining.do_invite_join, self.join
        self._make_event, joining._make_and_verify_event = (
            joining._make_and_verify_event,
            self.make_event,
        )
        self._sync_room, joining._sync_partial_state_room = (
            joining._sync_partial_state_room,
            self.sync_room,
        )
        receiving = self._hs.get_federation_event_handler()
        self._context_of = receiving._compute_event_context_with_maybe_missing_prevs
        receiving._compute_event_context_with_maybe_missing_prevs = self.context_of
        self._client = self._hs.get_federation_client()
        self._client.send_join = self.send_join

    async def join(self, target_hosts, room_id, joinee, content):
        """After a false state, begins again without its sender.

        The same join event would not do for the next server, which may lack the liar's parents.
        """
        hosts = list(target_hosts)
        while True:
            try:
                return await self._join(hosts, room_id, joinee, content)
            except FalseState as error:
                others = [host for host in hosts if host != error.liar]
                if not 0 < len(others) < len(hosts):
                    raise
                hosts = others

    async def make_event(self, target_hosts, room_id, user_id, membership, content, params=None):
        """Prefers a template that the witnesses can vouch for.

        A contact can keep them from vouching, by naming a parent that it withholds.
        """
        hosts, question = list(target_hosts), (room_id, user_id, membership, content, params)
        if membership != "join":
            return await self._make_event(hosts, *question)
        keys = self._witnesses.fetch_keys()
        first = made = await self._make_event(hosts, *question)
        for tries_left in reversed(range(MOST_CONTACTS)):
            contact, join, _ = made
            try:
                self._proven[join.event_id] = await self._witnesses.prove(join, contact, keys)
                return made
            except Unvouched as error:
                unvouched = error
            logger.info("The template of %s for %s is unproven: %s", contact, room_id, unvouched)
            hosts = [host for host in hosts if host != contact]
            if not (self._config.is_on and unvouched.suspects_contact and hosts and tries_left):
                break
            try:
                made = await self._make_event(hosts, *question)
            except SynapseError:
                break
        if self._config.is_on and not self._config.joins_unverified:
            self._metrics.joins("refused").inc()
            raise SynapseError(502, f"Cannot verify the room's state: {unvouched}", Codes.UNKNOWN)
        self._metrics.joins("unverified").inc()
        logger.warning("Joining %s without verifying its state: %s", room_id, unvouched)
        return first

    async def send_join(self, destinations, pdu, room_version, partial_state=True):
        """Raises `FalseState` if the server that has taken the join answers with one."""
        client, proof = self._client, self._proven.pop(pdu.event_id, None)
        # The state as the last server gave it, before Synapse dropped anything.
        given = []

        async def send_and_note(*arguments, **named):
            response = await client._do_send_join(*arguments, **named)
            given[:] = response.state
            return response

        overlay = Overlay(client, _do_send_join=send_and_note)
        result = await type(client).send_join(
            overlay, destinations, pdu, room_version, partial_state
        )
        if proof:
            await self._check_answer(given, result, proof)
        return result

    async def _check_answer(self, given: list, result, proof: Proof):
        if await self._in_thread(self._is_true_answer, given, result, proof):
            self._metrics.joins("verified").inc()
            logger.info("The join of %s is verified by %s", result.event.room_id, proof.witnesses)
            if result.partial_state:
                await self._pending.add(result.event, proof)
            else:
                is_complete = len(result.state) == len(given)
                self._metrics.whole_states("verified" if is_complete else "incomplete").inc()
            return
        self._metrics.lies("send_join").inc()
        logger.error("%s has given a false state for %s", result.origin, result.event.room_id)
        if self._config.is_on:
            raise FalseState(result.origin)

    def _is_true_answer(self, given: list, result, proof: Proof) -> bool:
        if not all(event.is_state() for event in given):
            return False
        entries = [((event.type, event.state_key), event.event_id) for event in given]
        # A contact could have Synapse drop an event, by spoiling its signature. In a partial state
        # the later check shows that up. In a whole one it cannot be told from a lost key.
        needs_all = not (result.partial_state or self._config.joins_unverified)
        needed = (event_id for key, event_id in entries if needs_all or key in ESSENTIAL_KEYS)
        if not {event.event_id for event in result.state}.issuperset(needed):
            return False
        members_hash = proof.members_hash if result.partial_state else None
        return roomstate.is_state(entries, proof.state_hash, members_hash)

    async def context_of(self, dest: str, event):
        """Takes only the proven state for a join. If `dest` gives another, the witnesses are next."""
        context, proof = await self._context_of(dest, event), self._pending.of(event.event_id)
        if proof is None or context.partial_state or await self._is_proven(context, proof):
            return context
        if self._config.is_on:
            context = await self._context_from_witnesses(event, proof)
            if context and not await self._is_proven(context, proof):
                self._metrics.whole_states("incomplete").inc()
                logger.warning("Synapse cannot check all of the state of %s", event.room_id)
                return context
        self._metrics.lies("state_ids").inc()
        logger.error("%s has given a false whole state for %s", dest, event.room_id)
        if context is None:
            reason = "the state is not the one that the witnesses have signed"
            raise FederationError("ERROR", 403, reason, affected=event.event_id)
        return context

    async def _is_proven(self, context, proof: Proof) -> bool:
        state = await context.get_prev_state_ids()
        if await self._in_thread(lambda: roomstate.is_state(list(state.items()), proof.state_hash)):
            self._metrics.whole_states("verified").inc()
            return True
        return False

    async def _context_from_witnesses(self, join, proof: Proof):
        """The proven state, or else what Synapse makes of the answers of all who proved it.

        Synapse leaves out events whose keys are lost, so even true answers can fail the hash.
        """
        if await self._hs.get_datastores().main.have_events_in_timeline(join.prev_event_ids()):
            # Synapse would ask nobody about such a parent, so their answers would prove nothing.
            return None
        votes = defaultdict(int)
        for witness in proof.witnesses:
            try:
                context = await self._context_of(witness, join)
            except FederationError:
                continue
            entries = list((await context.get_prev_state_ids()).items())
            if await self._in_thread(roomstate.is_state, entries, proof.state_hash):
                return context
            state = await self._in_thread(frozenset, entries)
            votes[state] += 1
            if votes[state] == len(proof.witnesses):
                return context
        return None

    async def sync_room(self, initial_destination, other_destinations, room_id):
        await self._sync_room(initial_destination, other_destinations, room_id)
        await self._pending.forget(room_id)
