# SPDX-License-Identifier: AGPL-3.0-or-later
"""The copies of a proven state's events: those in hand, and those in Synapse's database.

A state's hash covers event IDs, and a *blank* copy, whose content hash fails, has the ID of the
whole one. Synapse takes a blank copy for a redacted event and keeps it for good. It silently drops
an event whose signature is spoilt, and with it all that have that event in their auth chain. A copy
that junk signatures have made too large passes every check, and then fails the whole join.

A roomstate server keeps some redacted events whole, since the rules read them. So a witness's whole
copy counts as blank if that witness lists the event as redacted.
"""

import hashlib
import json
from collections.abc import Iterable
from dataclasses import dataclass, field

from canonicaljson import encode_canonical_json
from synapse.api.constants import MAX_PDU_SIZE
from synapse.crypto.event_signing import check_event_content_hash, compute_content_hash
from synapse.events.utils import prune_event
from synapse.util.async_helpers import concurrently_execute
from synapse.util.iterutils import batch_iter
from synapse.util.json import json_encoder
from unpaddedbase64 import decode_base64

from . import database

EVENTS_AT_ONCE = 2000
REDACTION = "m.room.redaction"


@dataclass
class Dispute:
    """What the witnesses say of an event that somebody has given without its content."""

    blank: set[str] = field(default_factory=set)
    whole: set[str] = field(default_factory=set)
    whole_copy: object = None


class Copies:
    """The best copy of each event that has passed Synapse's check of signatures."""

    def __init__(self, api):
        self._api = api
        self.events = {}
        # The events of which no better copy is needed.
        self.sound: set[str] = set()
        self._disputes: dict[str, Dispute] = {}

    def note_blank(self, event_ids: Iterable[str]):
        """These may be redacted, so one witness's whole copy does not settle them."""
        for event_id in event_ids:
            self._disputes.setdefault(event_id, Dispute())

    async def add_checked(self, events: list, witness: str | None = None):
        await self._api.defer_to_thread(self._add, events, {witness} - {None})

    def _add(self, events: list, witnesses: set[str]):
        for event in filter(is_storable, events):
            if (event_id := event.event_id) in self.sound:
                continue
            if is_blank(event):
                self.events.setdefault(event_id, event)
                self._disputes.setdefault(event_id, Dispute()).blank.update(witnesses)
            elif dispute := self._disputes.get(event_id):
                self.events.setdefault(event_id, prune_event(event))
                dispute.whole_copy = event
                dispute.whole.update(witnesses)
            else:
                self.events[event_id] = event
                self.sound.add(event_id)

    def contested(self, event_ids: Iterable[str], threshold: int) -> list[Dispute]:
        """Those that somebody has given whole, and that too few witnesses call redacted."""
        disputes = filter(None, map(self._disputes.get, event_ids))
        return [it for it in disputes if it.whole_copy is not None and len(it.blank) < threshold]

    def settle(self, threshold: int, unheard: int):
        """Takes the whole copy of each contested event, unless the `unheard` witnesses could decide."""
        for it in self.contested(self._disputes, threshold):
            if len(it.whole) >= threshold or len(it.blank) + unheard < threshold:
                self.events[it.whole_copy.event_id] = it.whole_copy
                self.sound.add(it.whole_copy.event_id)

    async def add_unchecked(self, events: list, witness: str, redacted: set[str]):
        client, checked = self._api._hs.get_federation_client(), []

        async def check(event):
            version = event.room_version
            if copy := await client._check_sigs_and_hash_and_fetch_one(event, witness, version):
                checked.append(prune_event(copy) if copy.event_id in redacted else copy)

        wanted = (event for event in events if event.event_id not in self.sound)
        await concurrently_execute(check, await self._api.defer_to_thread(list, wanted), 1000)
        await self.add_checked(checked, witness)

    def with_auth_chain(self, event_ids: Iterable[str]) -> set[str]:
        """These events and their auth chains, as far as the copies lead."""
        found, unread = set(), list(event_ids)
        while unread:
            if (event_id := unread.pop()) not in found:
                found.add(event_id)
                if event_id in self.events:
                    unread.extend(self.events[event_id].auth_event_ids())
        return found

    def lacking(self, event_ids: Iterable[str]) -> set[str]:
        """Those of these events and of their auth chains that are absent or blank."""
        return self.with_auth_chain(event_ids) - self.sound

    def held(self, event_ids: Iterable[str]) -> list:
        return [self.events[event_id] for event_id in event_ids if event_id in self.events]


class Stored:
    """What Synapse's database has of some events. Those that it lacks are in none of the sets.

    An event whose redaction it obeys is blank, although its row stays whole for some days.
    """

    def __init__(self):
        self.whole: set[str] = set()
        self.blank: set[str] = set()
        self.rejected: set[str] = set()

    @staticmethod
    async def read(api, event_ids: Iterable[str]) -> "Stored":
        stored, pool = Stored(), api._hs.get_datastores().main.db_pool
        for batch in batch_iter(event_ids, EVENTS_AT_ONCE):
            rows = await pool.runInteraction("roomstate_read_events", database.read_events, batch)
            await api.defer_to_thread(stored._sort, rows)
            redacted = await read_redacted(api, batch)
            stored.whole -= redacted
            stored.blank |= redacted
        return stored

    def has_all(self, event_ids: Iterable[str], redacted: set[str]) -> bool:
        """Whether all are accepted, and have their content unless they are `redacted`."""
        return (self.whole | (self.blank & redacted)).issuperset(event_ids)

    def _sort(self, rows: list):
        for event_id, text, is_rejected in rows:
            kind = self.rejected if is_rejected else self.whole if is_whole(text) else self.blank
            kind.add(event_id)


def is_blank(event) -> bool:
    return not check_event_content_hash(event)


def is_storable(event) -> bool:
    return len(encode_canonical_json(event.get_pdu_json())) <= MAX_PDU_SIZE


def is_whole(text: str) -> bool:
    event = json.loads(text)
    name, digest = compute_content_hash(event, hashlib.sha256)
    return digest == decode_base64(event["hashes"][name])


async def restore_content(api, room_id: str, copies: Copies, event_ids: Iterable[str]):
    """Puts whole copies in the place of stored blank ones, which Synapse itself never does.

    Those whose redaction Synapse obeys stay blank.
    """
    store, whole = api._hs.get_datastores().main, copies.sound.intersection(event_ids)
    blank = copies.held((await Stored.read(api, whole & copies.events.keys())).blank)

    def overwrite(txn, events):
        for event in events:
            store._censor_event_txn(txn, event.event_id, json_encoder.encode(event.get_pdu_json()))
            store.invalidate_get_event_cache_after_txn(txn, event.event_id)
        store._invalidate_caches_for_room_events_and_stream(txn, room_id)

    for batch in batch_iter(blank, EVENTS_AT_ONCE):
        redacted = await read_redacted(api, [event.event_id for event in batch])
        if events := [event for event in batch if event.event_id not in redacted]:
            await store.db_pool.runInteraction("roomstate_restore_content", overwrite, events)


async def read_redacted(api, event_ids: list[str]) -> set[str]:
    """Those of these events whose redaction Synapse obeys."""
    store = api._hs.get_datastores().main
    targets = await store.db_pool.runInteraction(
        "roomstate_read_redaction_targets", database.read_redaction_targets, event_ids
    )
    events = await store.get_events_as_list(targets)
    return {event.event_id for event in events if event.internal_metadata.redacted_by}
