# SPDX-License-Identifier: AGPL-3.0-or-later
"""Asks the witnesses for the hash of a state, and for its events."""

import logging
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial
from urllib.parse import quote

import roomstate
from synapse.api.errors import Codes, HttpResponseException, RequestSendFailed
from synapse.logging.context import PreserveLoggingContext
from synapse.module_api import make_deferred_yieldable, run_in_background
from synapse.util.async_helpers import ObservableDeferred
from twisted.internet.defer import Deferred, DeferredList
from twisted.web.client import RequestTransmissionFailed, ResponseNeverReceived

from .config import Config
from .copies import Copies
from .metrics import Metrics

logger = logging.getLogger(__name__)

# A witness waits three seconds for events that are on their way to it.
REQUEST_OPTIONS = {"timeout": 5000, "ignore_backoff": True}
# One more than the idle connections that Synapse keeps to a server.
MOST_TRIES = 6
KEYS_PATH = "/_matrix/key/v2/server"
# How many of the room's servers are asked for one thing.
MOST_CONTACTS = 3

# By witness: what will give its pairs of key ID and key, or else an exception.
Keys = dict[str, ObservableDeferred]
# The hash of a state, and that of its members.
Hashes = tuple[str, str]


@dataclass(frozen=True)
class Proof:
    """The state before a join, as enough witnesses have signed it."""

    state_hash: str
    members_hash: str
    witnesses: list[str]
    # The servers whose word any of those has taken across a gap.
    sources: list[str] = field(default_factory=list)
    # The server joined through, which is no witness of anything in this join.
    contact: str = ""
    # The events that they have all rejected, and that Synapse may accept after a redaction.
    doubted: list[str] = field(default_factory=list)

    def outcome(self, is_stored: bool) -> str:
        """What a join is called. One that rests on a source is never called verified."""
        if not is_stored:
            return "incomplete"
        return "attested" if self.sources else "verified"


@dataclass(eq=False)
class Unvouched(Exception):
    """Too few witnesses agree."""

    why: str
    # Whether that may be the contact's doing.
    suspects_contact: bool = False
    # Whether `threshold` witnesses say that they lack the room, and too few are left.
    lacks_room: bool = False
    # Whether the contact is the only witness, so that none has said anything.
    is_unasked: bool = False
    # Whether `threshold` witnesses have that state only on a word that does not count.
    is_beyond_gap: bool = False

    def __str__(self) -> str:
        return self.why


class UncountedAttestation(ValueError):
    """A witness has a state only on another server's word."""


class Witnesses:
    def __init__(self, api, config: Config, metrics: Metrics):
        self._api, self._config, self._metrics = api, config, metrics
        self._client = api._hs.get_federation_http_client()

    def fetch_keys(self) -> Keys:
        """Starts to fetch each witness's keys. That also opens the connection for `prove`."""

        async def fetch(witness: str):
            try:
                published = await request(self._client.get_json, witness, KEYS_PATH)
                return [(key_id, it["key"]) for key_id, it in published["verify_keys"].items()]
            except Exception as error:
                return error

        start = partial(self._api.run_as_background_process, "roomstate_fetch_keys", fetch)
        return {witness: ObservableDeferred(start(witness)) for witness in self._config.witnesses}

    async def prove(self, event, parents, contact: str, keys: Keys | None = None) -> Proof:
        """The state after these parents of an event. The contact does not count.

        With `keys` it takes one round trip, and returns as soon as enough agree.
        """
        room_id, parents = event.room_id, list(parents)
        if event.room_version.identifier not in roomstate.ROOM_VERSIONS:
            # The version is the contact's word too.
            await self.require_room(room_id, contact)
            raise Unvouched("roomstate does not know the room's version", suspects_contact=True)
        votes, failures, decided = defaultdict(list), {}, Deferred()
        sources, doubts, keys = defaultdict(set), {}, keys or self.fetch_keys()

        def decide(proof: Proof | None):
            if not decided.called:
                with PreserveLoggingContext():
                    decided.callback(proof)

        async def hear(witness: str):
            try:
                hashes, its_sources, doubts[witness] = await self._ask(
                    witness, room_id, parents, contact, keys
                )
            except Exception as error:
                failures[witness] = error
                return
            votes[hashes].append(witness)
            sources[hashes].update(its_sources)
            if len(votes[hashes]) == self._config.threshold:
                signers = list(votes[hashes])
                doubted = sorted(set.intersection(*(doubts[it] for it in signers)))
                decide(Proof(*hashes, signers, sorted(sources[hashes]), contact, doubted))

        async def hear_all():
            await self._with_each(hear, contact)
            if len(votes) > 1 and any(sources.values()):
                # Honest witnesses differ where their sources do.
                logger.warning("Witnesses differ beyond a gap in %s: %s", room_id, votes)
            elif len(votes) > 1:
                self._metrics.lies("witness").inc()
                logger.error("Witnesses contradict each other about %s: %s", room_id, votes)
            decide(None)

        self._api.run_as_background_process("roomstate_ask_witnesses", hear_all)
        if proof := await make_deferred_yieldable(decided):
            return proof
        raise self._unvouched(contact, votes, failures)

    async def require_room(self, room_id: str, contact: str):
        """Raises `Unvouched` unless `threshold` witnesses show that they hold the room."""
        failures = {}

        async def hear(witness: str):
            try:
                # A witness looks the room up before it finds that no join has such parents.
                await self._post(witness, room_id, {"event": "$" + "A" * 43}, contact)
            except Exception as error:
                if not (isinstance(error, HttpResponseException) and error.code == 400):
                    failures[witness] = error

        await self._with_each(hear, contact)
        if len(self._others(contact)) - len(failures) < self._config.threshold:
            raise self._unvouched(contact, {}, failures)

    async def gather(self, proof: Proof, copies: Copies, ask):
        """Has `ask` add one witness's copies after another's. It returns the IDs that are wanted.

        What `threshold` witnesses cannot supply is taken to be redacted, or signed with a lost key.
        """
        threshold, answered, failures = self._config.threshold, 0, {}

        async def is_settled(wanted) -> bool:
            lacking = await self._api.defer_to_thread(copies.lacking, wanted)
            return not lacking or (answered >= threshold and not copies.contested(lacking, threshold))

        for witness in self._others(proof.contact, first=proof.witnesses):
            try:
                wanted = await ask(witness)
            except Exception as error:
                failures[witness] = error
                continue
            answered += 1
            if await is_settled(wanted):
                return
        copies.settle(threshold, unheard=sum(not is_not_found(it) for it in failures.values()))
        if answered and await is_settled(wanted):
            return
        raise Unvouched(f"too few witnesses give the state's events ({listed(failures)})")

    async def redacted(self, witness: str, room_id: str) -> set[str]:
        """The state events whose redaction a witness obeys. It must have our join."""
        path = room_path(room_id, "redacted_state")
        try:
            return set((await self._client.get_json(witness, path, ignore_backoff=True))["events"])
        except HttpResponseException as error:
            raise ValueError(f"it lists no redactions, and may need an upgrade: {error}") from None

    async def ask_any(self, ask, contact: str):
        """The first witness's answer, which proves nothing. None if `threshold` have none."""
        failures = {}
        for witness in self._others(contact):
            try:
                return await ask(witness)
            except Exception as error:
                failures[witness] = error
        if sum(map(is_not_found, failures.values())) < self._config.threshold:
            raise Unvouched(f"too few witnesses answer ({listed(failures)})")
        return None

    def _others(self, contact: str, first=()) -> list[str]:
        return [it for it in dict.fromkeys([*first, *self._config.witnesses]) if it != contact]

    async def _with_each(self, hear, contact: str):
        hearings = [run_in_background(hear, witness) for witness in self._others(contact)]
        await make_deferred_yieldable(DeferredList(hearings))

    def _unvouched(self, contact: str, votes: dict, failures: dict) -> Unvouched:
        threshold, others = self._config.threshold, len(self._others(contact))
        absent = sum(map(is_not_found, failures.values()))
        uncounted = sum(isinstance(it, UncountedAttestation) for it in failures.values())
        return Unvouched(
            why_unvouched(self._config, contact, votes, failures),
            suspects_contact=len(self._config.witnesses) - absent >= threshold,
            is_unasked=self._config.witnesses == [contact],
            lacks_room=absent >= min(threshold, others) and others - absent < threshold,
            is_beyond_gap=uncounted >= threshold,
        )

    async def _ask(
        self, witness: str, room_id: str, parents: list[str], contact: str, keys: Keys
    ) -> tuple[Hashes, list[str], set[str]]:
        """Also says whose word the hashes rest on, and which events are doubted."""
        # Asking before the keys have come would open a second connection, and take longer.
        own_keys = await make_deferred_yieldable(keys[witness].observe())
        if isinstance(own_keys, Exception):
            raise ConnectionError(f"it gives no keys: {own_keys}")
        answer = await self._post(witness, room_id, {"heads": parents}, contact)
        if attestation := answer.get("attestation"):
            named = self._config.assume_from
            try:
                said = roomstate.check_attestation(attestation, parents, witness, own_keys, named)
            except ValueError as error:
                raise UncountedAttestation(*error.args) from None
        else:
            said = roomstate.check_join_proof(answer["proof"], parents, witness, own_keys), []
        return *said, set(map(str, answer.get("doubted", ())))

    async def _post(self, witness: str, room_id: str, question: dict, contact: str):
        path = room_path(room_id, "join_proof")
        args = {"assumed": "true", "doubted": "true"} | ({"via": contact} if contact else {})
        return await request(self._client.post_json, witness, path, question, args=args)


async def request(send, *arguments, **named):
    """Synapse repeats no request that has a timeout, not even if a kept connection was closed."""
    for tries_left in reversed(range(MOST_TRIES)):
        try:
            return await send(*arguments, **named, **REQUEST_OPTIONS)
        except RequestSendFailed as error:
            closed = (ResponseNeverReceived, RequestTransmissionFailed)
            if not (tries_left and isinstance(error.inner_exception, closed)):
                raise


def room_path(room_id: str, endpoint: str) -> str:
    return f"/_roomstate/v1/rooms/{quote(room_id, safe='')}/{endpoint}"


def listed(failures: dict) -> str:
    return "; ".join(f"{witness} failed: {error}" for witness, error in failures.items())


def why_unvouched(config: Config, contact: str, votes: dict, failures: dict) -> str:
    """Says what became of each witness."""
    reasons = [f"{' and '.join(names)} signed {hashes[0]}" for hashes, names in votes.items()]
    for witness, error in failures.items():
        why = "does not hold this room" if is_not_found(error) else f"failed: {error}"
        reasons.append(f"{witness} {why}")
    if contact in config.witnesses:
        reasons.append(f"{contact} is the server joined through, and does not count")
    most = max(map(len, votes.values()), default=0)
    return f"{most} of the witnesses agree, and {config.threshold} must ({'; '.join(reasons)})"


def is_not_found(error: Exception) -> bool:
    """A proxy's 404 is not the witness's word."""
    if not (isinstance(error, HttpResponseException) and error.code == 404):
        return False
    return error.to_synapse_error().errcode == Codes.NOT_FOUND
