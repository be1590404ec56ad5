# SPDX-License-Identifier: AGPL-3.0-or-later
"""Asks the witnesses for the state before a join, and keeps what they have proven."""

import hashlib
import json
import logging
import os
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from functools import partial
from pathlib import Path
from urllib.parse import quote

import roomstate
from synapse.api.errors import HttpResponseException
from synapse.logging.context import PreserveLoggingContext
from synapse.module_api import make_deferred_yieldable, run_in_background
from synapse.module_api.errors import ConfigError
from synapse.util.async_helpers import ObservableDeferred
from twisted.internet.defer import Deferred, DeferredList

from .config import Config
from .metrics import Metrics

logger = logging.getLogger(__name__)

# A witness waits three seconds for events that are on their way to it.
REQUEST_OPTIONS = {"timeout": 5000, "ignore_backoff": True}
KEYS_PATH = "/_matrix/key/v2/server"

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

    def outcome(self, is_stored: bool) -> str:
        """What a join is called. One that rests on a source is never called verified."""
        if not is_stored:
            return "incomplete"
        return "attested" if self.sources else "verified"


class Unvouched(Exception):
    """Too few witnesses agree. That may be the contact's doing, unless too few hold the room."""

    def __init__(self, why: str, suspects_contact: bool):
        super().__init__(why)
        self.suspects_contact = suspects_contact


class Witnesses:
    def __init__(self, api, config: Config, metrics: Metrics):
        self._api, self._config, self._metrics = api, config, metrics
        self._client = api._hs.get_federation_http_client()

    def fetch_keys(self) -> Keys:
        """Starts to fetch each witness's keys. That also opens the connection for `prove`."""

        async def fetch(witness: str):
            try:
                published = await self._client.get_json(witness, KEYS_PATH, **REQUEST_OPTIONS)
                return [(key_id, it["key"]) for key_id, it in published["verify_keys"].items()]
            except Exception as error:
                return error

        start = partial(self._api.run_as_background_process, "roomstate_fetch_keys", fetch)
        return {witness: ObservableDeferred(start(witness)) for witness in self._config.witnesses}

    async def prove(self, join, contact: str, keys: Keys) -> Proof:
        """Takes one round trip, and returns as soon as enough agree. The contact does not count."""
        if join.room_version.identifier not in roomstate.ROOM_VERSIONS:
            # The version is the contact's word too.
            raise Unvouched("roomstate does not know the room's version", suspects_contact=True)
        votes, failures, decided = defaultdict(list), {}, Deferred()
        sources = defaultdict(set)

        def decide(proof: Proof | None):
            if not decided.called:
                with PreserveLoggingContext():
                    decided.callback(proof)

        async def hear(witness: str):
            try:
                hashes, its_sources = await self._ask(witness, join, contact, keys)
            except Exception as error:
                failures[witness] = error
                return
            votes[hashes].append(witness)
            sources[hashes].update(its_sources)
            if len(votes[hashes]) == self._config.threshold:
                decide(Proof(*hashes, list(votes[hashes]), sorted(sources[hashes])))

        async def hear_all():
            others = [name for name in self._config.witnesses if name != contact]
            hearings = [run_in_background(hear, witness) for witness in others]
            await make_deferred_yieldable(DeferredList(hearings))
            if len(votes) > 1 and any(sources.values()):
                # Honest witnesses differ where their sources do.
                logger.warning("Witnesses differ beyond a gap in %s: %s", join.room_id, votes)
            elif len(votes) > 1:
                self._metrics.lies("witness").inc()
                logger.error("Witnesses contradict each other about %s: %s", join.room_id, votes)
            decide(None)

        self._api.run_as_background_process("roomstate_ask_witnesses", hear_all)
        if proof := await make_deferred_yieldable(decided):
            return proof
        absent = sum(is_not_found(error) for error in failures.values())
        raise Unvouched(
            why_unvouched(self._config, contact, votes, failures),
            suspects_contact=len(self._config.witnesses) - absent >= self._config.threshold,
        )

    async def ask_in_turn(self, first: Iterable[str], ask):
        """Calls `ask` for one witness after another, until it says that nothing is lacking.

        What `threshold` witnesses cannot supply is taken to be redacted, or signed with a lost key.
        """
        answered, failures = 0, []
        for witness in dict.fromkeys([*first, *self._config.witnesses]):
            try:
                if await ask(witness):
                    return
            except Exception as error:
                failures.append(f"{witness} failed: {error}")
                continue
            if (answered := answered + 1) >= self._config.threshold:
                return
        why = f"too few witnesses give the state's events ({'; '.join(failures)})"
        raise Unvouched(why, suspects_contact=False)

    async def _ask(self, witness: str, join, contact: str, keys: Keys) -> tuple[Hashes, list[str]]:
        """Also says whose word the hashes rest on."""
        # Asking before the keys have come would open a second connection, and take longer.
        own_keys = await make_deferred_yieldable(keys[witness].observe())
        if isinstance(own_keys, Exception):
            raise own_keys
        parents = list(join.prev_event_ids())
        path = f"/_roomstate/v1/rooms/{quote(join.room_id, safe='')}/join_proof"
        question = {"data": {"heads": parents}, "args": {"via": contact, "assumed": "true"}}
        answer = await self._client.post_json(witness, path, **question, **REQUEST_OPTIONS)
        if attestation := answer.get("attestation"):
            named = self._config.assume_from
            return roomstate.check_attestation(attestation, parents, witness, own_keys, named)
        return roomstate.check_join_proof(answer["proof"], parents, witness, own_keys), []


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
    return isinstance(error, HttpResponseException) and error.code == 404


class PendingProofs:
    """The proofs of joins whose members are still to come. A file for each outlasts a restart."""

    def __init__(self, api, directory: Path, must_read: bool):
        self._in_thread, self._directory = api.defer_to_thread, directory
        # By the join's event ID: its room, and its proof.
        self._proofs: dict[str, tuple[str, Proof]] = {}
        for path in directory.glob("*.json"):
            try:
                saved = json.loads(path.read_text())
                self._proofs[saved["event_id"]] = saved["room_id"], Proof(**saved["proof"])
            except (OSError, ValueError, LookupError, TypeError) as error:
                if must_read:
                    raise ConfigError(
                        f"{path} is unusable. Delete it to leave that join's members unchecked"
                    ) from error
                logger.exception("%s is unusable, so that join's members will go unchecked", path)

    def of(self, event_id: str) -> Proof | None:
        return self._proofs[event_id][1] if event_id in self._proofs else None

    def joins_of(self, room_id: str) -> list[str]:
        return [event_id for event_id, (room, _) in self._proofs.items() if room == room_id]

    def witnesses_of(self, room_id: str) -> set[str]:
        return {witness for join in self.joins_of(room_id) for witness in self.of(join).witnesses}

    async def add(self, join, proof: Proof):
        self._proofs[join.event_id] = join.room_id, proof
        saved = {"event_id": join.event_id, "room_id": join.room_id, "proof": asdict(proof)}
        await self._in_thread(write_durably, self._path(join.event_id), json.dumps(saved))

    async def forget(self, room_id: str):
        for event_id in self.joins_of(room_id):
            del self._proofs[event_id]
            await self._in_thread(self._path(event_id).unlink, missing_ok=True)

    def _path(self, event_id: str) -> Path:
        return self._directory / f"{hashlib.sha256(event_id.encode()).hexdigest()}.json"


def write_durably(path: Path, text: str):
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with path.with_suffix(".new").open("w") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
    path.with_suffix(".new").replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
