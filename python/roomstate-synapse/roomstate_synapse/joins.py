# SPDX-License-Identifier: AGPL-3.0-or-later
"""Verifies joins of rooms on other servers, which may be stock Synapses.

    beside make_join    the witnesses' keys are fetched, which opens the connections to them
    after make_join     the witnesses prove the hash of the state at the template's `prev_events`
    after send_join     all that the answer holds but members must be exactly that state's
    before storing it   the witnesses make up for the events that are blank, spoilt or left out
    after storing it    Synapse must have all of them
    later               the same for the members, in `whole_states`. Only then is the join verified

Synapse's own checks all still run. In `shadow` mode nothing is refused.
"""

import logging
from dataclasses import dataclass, field, replace
from pathlib import Path

import attr
import roomstate
from synapse.api.errors import Codes, SynapseError
from synapse.events import make_event_from_dict

from .config import Config
from .copies import REDACTION, Copies, Stored, is_storable, restore_content
from .internals import Overlay
from .metrics import Metrics
from .pending import PendingJoins
from .whole_states import WholeStates
from .witnesses import MOST_CONTACTS, Proof, Unvouched, Witnesses

logger = logging.getLogger(__name__)

# Synapse drops events whose signatures it cannot check. It must not lose these that way.
ESSENTIAL_KEYS = {("m.room.create", ""), ("m.room.power_levels", ""), ("m.room.join_rules", "")}
MEMBER = "m.room.member"


class FalseState(SynapseError):
    """A server has answered `send_join` with another state than the witnesses have signed."""

    def __init__(self, liar: str):
        super().__init__(502, f"{liar} has given a false state for the room", Codes.UNKNOWN)
        self.liar = liar


@dataclass
class Answer:
    """What must be in the database once Synapse has stored an answer to `send_join`."""

    join: object
    # The proven state before the join. If the answer is partial, it has no members.
    state: dict
    is_partial: bool
    proof: Proof
    # The events that may be blank.
    redacted: set[str] = field(default_factory=set)

    def cited(self) -> list[str]:
        return [*self.state.values(), *self.join.auth_event_ids()]

    def leads_to(self, after) -> bool:
        """Whether this is the state after the join."""
        if self.is_partial:
            return self.state == {key: it for key, it in after.items() if key[0] != MEMBER}
        return {**self.state, (MEMBER, self.join.state_key): self.join.event_id} == dict(after)


class Joins:
    def __init__(self, api, config: Config, metrics: Metrics, directory: Path):
        self._api, self._hs, self._in_thread = api, api._hs, api.defer_to_thread
        self._config, self._metrics = config, metrics
        self._witnesses = Witnesses(api, config, metrics)
        self._pending = PendingJoins(api, directory, must_read=config.refuses_unverified)
        self._whole_states = WholeStates(api, config, metrics, self._witnesses, self._pending)
        # By the join's event ID, between make_join and send_join.
        self._proven: dict[str, Proof] = {}
        # By room, between send_join and the end of the join.
        self._answers: dict[str, Answer] = {}

    def install(self):
        joining = self._hs.get_federation_handler()
        self._join, joining.do_invite_join = joining.do_invite_join, self.join
        self._make_event, joining._make_and_verify_event = (
            joining._make_and_verify_event,
            self.make_event,
        )
        self._client = self._hs.get_federation_client()
        self._client.send_join = self.send_join
        receiving = self._hs.get_federation_event_handler()
        self._store_join, receiving.process_remote_join = (
            receiving.process_remote_join,
            self.store_join,
        )
        self._whole_states.install()

    async def join(self, target_hosts, room_id, joinee, content):
        """After a false state, begins again without its sender.

        The same join event would not do for the next server, which may lack the liar's parents.
        """
        hosts = list(target_hosts)
        while True:
            try:
                return await self._join_once(hosts, room_id, joinee, content)
            except FalseState as error:
                others = [host for host in hosts if host != error.liar]
                if not 0 < len(others) < len(hosts):
                    raise
                hosts = others

    async def _join_once(self, hosts, room_id, joinee, content):
        if not await self._hs.get_datastores().main.is_partial_state_room(room_id):
            # Those joins have failed, or their room has been purged.
            await self._pending.forget(self._pending.in_room(room_id))
        try:
            return await self._join(hosts, room_id, joinee, content)
        finally:
            self._answers.pop(room_id, None)

    async def store_join(self, origin, room_id, *arguments, **named):
        """Synapse begins to fetch the members only after this."""
        position = await self._store_join(origin, room_id, *arguments, **named)
        if answer := self._answers.pop(room_id, None):
            await self._check_stored(answer)
        return position

    async def make_event(self, target_hosts, room_id, user_id, membership, content, params=None):
        """Prefers a template that the witnesses can vouch for.

        A contact can keep them from vouching, by naming a parent that it withholds.
        """
        hosts, question = list(target_hosts), (room_id, user_id, membership, content, params)
        if membership != "join":
            return await self._make_event(hosts, *question)
        keys = self._witnesses.fetch_keys()
        made, unproven = await self._make_event(hosts, *question), []
        for tries_left in reversed(range(MOST_CONTACTS)):
            contact, join, _ = made
            try:
                proof = await self._witnesses.prove(join, join.prev_event_ids(), contact, keys)
                self._proven[join.event_id] = proof
                return made
            except Unvouched as error:
                unvouched = error
            unproven.append((made, unvouched))
            logger.info("The template of %s for %s is unproven: %s", contact, room_id, unvouched)
            hosts = [host for host in hosts if host != contact]
            if not (self._config.is_on and unvouched.suspects_contact and hosts and tries_left):
                break
            try:
                made = await self._make_event(hosts, *question)
            except SynapseError:
                break
        # Each template is judged by what the witnesses have said to that one.
        made, unvouched = min(unproven, key=lambda it: self._refuses(it[1]))
        self._refuse_or_warn(room_id, unvouched)
        return made

    def _refuses(self, why: Unvouched) -> bool:
        return self._config.refuses(why.lacks_room and not why.is_unasked)

    def _refuse_or_warn(self, room_id: str, why: Unvouched):
        if self._refuses(why):
            self._metrics.joins("refused").inc()
            raise SynapseError(502, f"Cannot verify the room's state: {why}", Codes.UNKNOWN)
        self._metrics.joins("unverified").inc()
        logger.warning("Joining %s without verifying its state: %s", room_id, why)

    async def send_join(self, destinations, pdu, room_version, partial_state=True):
        """Raises `FalseState` if the server that has taken the join answers with one."""
        client, proof = self._client, self._proven.pop(pdu.event_id, None)
        # The state as the last server gave it, before Synapse dropped anything.
        given = []

        async def send_and_note(*arguments, **named):
            response = await client._do_send_join(*arguments, **named)
            given[:] = response.state
            if self._config.is_on and response.event:
                return attr.evolve(response, event=countersigned(pdu, response.event))
            return response

        overlay = Overlay(client, _do_send_join=send_and_note)
        result = await type(client).send_join(
            overlay, destinations, pdu, room_version, partial_state
        )
        return await self._check_answer(given, result, proof) if proof else result

    async def _check_answer(self, given: list, result, proof: Proof):
        """Returns the answer that Synapse is to store."""
        if not await self._in_thread(has_proven_hash, given, result, proof):
            self._note_lie(result)
            return result
        if result.origin not in proof.witnesses:
            # Synapse turns to another server if the one that made the template fails.
            proof = replace(proof, contact=result.origin)
        state = await self._in_thread(proven_part, given, result.partial_state)
        answer, doubt = Answer(result.event, state, result.partial_state, proof), None
        if self._config.is_on:
            result, doubt = await self._complete(answer, given, result, proof)
        essential = {state[key] for key in ESSENTIAL_KEYS if key in state}
        if not essential.issubset(event.event_id for event in result.state):
            self._note_lie(result)
            return result
        if doubt:
            self._refuse_or_warn(result.event.room_id, doubt)
        if result.partial_state:
            await self._keep(result.event, proof, is_counted=bool(doubt))
        if not doubt:
            self._answers[result.event.room_id] = answer
        return result

    async def _complete(self, answer: Answer, given: list, result, proof: Proof):
        """Has the witnesses make up for the events that are blank, spoilt or left out.

        Returns the new answer to `send_join`, and why it may still lack some.
        """
        join, proven, copies, doubt = result.event, answer.cited(), Copies(self._api), None

        async def ask(witness: str) -> list[str]:
            # Until a witness has the join, it shows this server no event.
            theirs = await self._client._do_send_join(
                join.room_version, witness, join, omit_members=result.partial_state
            )
            redacted = await self._witnesses.redacted(witness, join.room_id)
            await copies.add_unchecked([*theirs.state, *theirs.auth_events], witness, redacted)
            return proven

        await copies.add_checked([*result.state, *result.auth_chain])
        if await self._in_thread(copies.lacking, proven):
            try:
                await self._witnesses.gather(proof, copies, ask)
            except Unvouched as error:
                doubt = error
        state, needed = await self._in_thread(usable_part, given, copies, answer)
        answer.redacted |= needed - copies.sound
        await restore_content(self._api, join.room_id, copies, needed)
        return attr.evolve(result, state=state, auth_chain=copies.held(needed)), doubt

    async def _keep(self, join, proof: Proof, is_counted: bool):
        try:
            await self._pending.add(join, proof, is_counted)
        except OSError as error:
            if self._config.refuses_unverified:
                self._refuse_or_warn(join.room_id, Unvouched(str(error)))
            logger.exception("The proof for %s will not outlast a restart", join.room_id)

    def _note_lie(self, result):
        self._metrics.lies("send_join").inc()
        logger.error("%s has given a false state for %s", result.origin, result.event.room_id)
        if self._config.is_on:
            raise FalseState(result.origin)

    async def _check_stored(self, answer: Answer):
        """Only what Synapse has stored decides whether a join is called verified."""
        join, event_ids = answer.join, [*answer.state.values(), answer.join.event_id]
        states = self._hs.get_storage_controllers().state
        after = await states.get_state_ids_for_event(join.event_id, await_full_state=False)
        stored = await Stored.read(self._api, event_ids)
        is_stored = stored.has_all(event_ids, answer.redacted)
        is_stored = is_stored and await self._in_thread(answer.leads_to, after)
        outcome = answer.proof.outcome(is_stored)
        if not answer.is_partial:
            self._whole_states.report(join.room_id, answer.proof, outcome, joins=1)
        elif not is_stored:
            self._metrics.joins(outcome).inc()
            await self._pending.note_counted(join.event_id)
            logger.warning("Synapse lacks a part of the proven state of %s", join.room_id)


def countersigned(join, echo):
    """Our own copy of the join. A server's copy is good only for a restricted room's signature."""
    fields, signatures = join.get_pdu_json(), echo.get_pdu_json()["signatures"]
    authoriser = str(join.content.get("join_authorised_via_users_server", "")).partition(":")[2]
    theirs = {name: keys for name, keys in signatures.items() if name == authoriser}
    fields["signatures"] = theirs | dict(fields["signatures"])
    signed = make_event_from_dict(fields, join.room_version, join.internal_metadata.get_dict())
    # Without a signature that it needs, Synapse goes on to the next server.
    return signed if is_storable(signed) else join


def has_proven_hash(given: list, result, proof: Proof) -> bool:
    if not all(event.is_state() for event in given):
        return False
    entries = [((event.type, event.state_key), event.event_id) for event in given]
    members_hash = proof.members_hash if result.partial_state else None
    return roomstate.is_state(entries, proof.state_hash, members_hash)


def proven_part(given: list, is_partial: bool) -> dict:
    proven = (event for event in given if not (is_partial and event.type == MEMBER))
    return {(event.type, event.state_key): event.event_id for event in proven}


def usable_part(given: list, copies: Copies, answer: Answer) -> tuple[list, set[str]]:
    """The events of the state that are to be stored, and the IDs of those and their auth chain.

    A member that is neither proven nor whole is left to the last step. The auth events of such
    members and of the join are the contact's word, and a redaction among them would blank an entry.
    """
    needed = copies.with_auth_chain(answer.cited())
    event_ids = [event.event_id for event in given]
    usable = [it for it in event_ids if it in needed or not copies.lacking([it])]
    needed |= copies.with_auth_chain(usable)
    redactions = {it.event_id for it in copies.held(needed) if it.type == REDACTION}
    return copies.held(usable), needed - redactions.difference(answer.state.values())
