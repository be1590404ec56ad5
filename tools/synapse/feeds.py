"""The ways in which a room can reach a Synapse, for `module_judge.py`.

Unlike `Homeserver.process`, these go on where ancestors are missing, as a live server does.
"""

import hashlib
import json
import random

from homeserver import ORIGIN, Homeserver
from synapse.api.constants import RejectedReason
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.events.utils import redact_event
from synapse.federation.federation_base import event_from_pdu_json
from synapse.storage.databases.main.events_worker import EventRedactBehaviour

MEMBER = "m.room.member"


class Live:
    """Events arrive one at a time, and each changes the room's current state."""

    is_history = False

    def __init__(self, homeserver: Homeserver, room: dict):
        self.hs, self.store, self.handler = homeserver.hs, homeserver.store, homeserver.handler
        self.version, self.texts = KNOWN_ROOM_VERSIONS[room["version"]], room["pdus"]
        self.random = random.Random(room["name"])
        self.events, self.after_error = {}, homeserver.after_error
        # Everything that Synapse has decided.
        self.digest = hashlib.sha256()
        self.taken = 0
        self.hs.get_federation_client().get_room_state_ids = self.claim_state

    async def run(self):
        for at, text in enumerate(self.texts):
            try:
                event = event_from_pdu_json(json.loads(text), self.version)
                event = await self.hs.get_federation_client()._check_sigs_and_hash(
                    self.version, event
                )
            except Exception:
                continue
            if at == 0:
                self.room_id = event.room_id
                await self.store.store_room(self.room_id, event.sender, False, self.version)
            self.events[event.event_id] = event
            progress = at / len(self.texts)
            await self.meddle(progress)
            try:
                await self.deliver(event, progress)
            except Exception as error:
                self.note(type(error).__name__)
            self.note(await self.store.get_partial_current_state_ids(self.room_id))

    async def meddle(self, progress: float):
        """Does something to the room between two events."""

    async def deliver(self, event, progress: float):
        await self.process(event, await self.context_of(event))

    async def context_of(self, event):
        return await self.handler._compute_event_context_with_maybe_missing_prevs(ORIGIN, event)

    async def process(self, event, context):
        self.note(await context.get_prev_state_ids())
        try:
            await self.handler._process_received_pdu(ORIGIN, event, context, self.is_history)
        except Exception as error:
            # Otherwise Synapse would forget the event, and could take none that builds on it.
            self.note((await self.after_error(event, context, error))["outcome"])
        self.note([bool(context.rejected), event.internal_metadata.is_soft_failed()])
        self.taken += 1

    def note(self, decision):
        decision = sorted(decision.values()) if hasattr(decision, "values") else decision
        self.digest.update(json.dumps(decision).encode())

    async def claim_state(self, _destination, _room_id, event_id: str):
        """Answers `/state_ids` as a careless server would: the newest ancestor wins each entry."""
        ancestors = set(self.events[event_id].prev_event_ids())
        for event in reversed(self.events.values()):
            if event.event_id in ancestors:
                ancestors.update(event.prev_event_ids())
        stored = await self.store.get_events(ancestors)
        state_events = (
            it for it in self.events.values() if it.event_id in stored and it.is_state()
        )
        return list({(it.type, it.state_key): it.event_id for it in state_events}.values()), []


class History(Live):
    """Events are backfilled."""

    is_history = True


class Gaps(Live):
    """One event in five is only ever fetched as an outlier, so its children cite a gap."""

    async def deliver(self, event, progress: float):
        if progress > 0.1 and self.random.random() < 0.2:
            await self.handler._auth_and_persist_outliers(self.room_id, [event])
        else:
            await super().deliver(event, progress)


class Partial(Live):
    """For a while, states lack members. Then they are completed, which can change verdicts."""

    partial_events = None

    async def meddle(self, progress: float):
        if self.partial_events is None and progress > 0.25:
            self.partial_events = []
            await self.store.store_partial_state_room(self.room_id, {ORIGIN}, 0, ORIGIN)
        elif self.partial_events and progress > 0.7:
            for event_id in self.partial_events:
                if event := await self.store.get_event(event_id, allow_rejected=True):
                    await self.complete(event)
            self.partial_events = []
            await self.hs.get_state_handler().update_current_state(self.room_id)
            await self.store.clear_partial_state_room(self.room_id)

    async def complete(self, event):
        try:
            await self.handler.update_state_for_partial_state_event(ORIGIN, event)
        except Exception:
            # The rules have raised an error on it before, and it stays rejected.
            context = await self.context_of(event)
            context.rejected = RejectedReason.AUTH_ERROR
            await self.store.update_state_for_partial_state_event(event, context)

    async def deliver(self, event, progress: float):
        context = await self.context_of(event)
        is_partial_room = await self.store.is_partial_state_room(self.room_id)
        if is_partial_room and not context.partial_state and progress <= 0.7:
            state = sorted((await context.get_prev_state_ids()).items())
            thinned = {k: it for k, it in state if k[0] != MEMBER or self.random.random() < 0.3}
            context = await self.hs.get_state_handler().compute_event_context(event, thinned, True)
        await self.process(event, context)
        if context.partial_state:
            self.partial_events.append(event.event_id)


class Censored(Live):
    """Now and then Synapse overwrites an event with its redacted form, as a week after a redaction."""

    async def meddle(self, progress: float):
        if progress < 0.2 or self.random.random() > 0.25:
            return
        # Of three candidates, one that the rules read the content of is preferred.
        state_events = [it for it in self.events.values() if it.is_state()][1:]
        chosen = min(self.random.choices(state_events, k=3), key=lambda it: it.type == MEMBER)
        if await self.store.get_event(
            chosen.event_id, EventRedactBehaviour.as_is, allow_rejected=True, allow_none=True
        ):
            await self.censor(chosen)

    async def censor(self, event):
        def overwrite(txn):
            text = json.dumps(redact_event(event).get_pdu_json())
            self.store._censor_event_txn(txn, event.event_id, text)
            self.store.invalidate_get_event_cache_after_txn(txn, event.event_id)

        await self.store.db_pool.runInteraction("censor", overwrite)
        # Synapse goes on using its old answers until they expire, within hours.
        for name in ("_state_cache", "_conflict_resolution_cache"):
            if cache := getattr(self.hs.get_state_resolution_handler(), name, None):
                cache._cache.clear()


class Purged(Live):
    """Twice, an administrator purges the history before the forward extremities."""

    purges = 0

    async def meddle(self, progress: float):
        if progress > (self.purges + 1) * 0.4:
            self.purges += 1
            newest = await self.store.get_latest_event_ids_in_room(self.room_id)
            oldest = min((self.events[it].depth, it) for it in newest)[1]
            token = await self.store.get_topological_token_for_event(oldest)
            purging = self.hs.get_storage_controllers().purge_events
            await purging.purge_history(self.room_id, await token.to_string(self.store), True)


FEEDS = {feed.__name__.lower(): feed for feed in (History, Live, Gaps, Partial, Censored, Purged)}
