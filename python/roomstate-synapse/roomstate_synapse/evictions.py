# SPDX-License-Identifier: AGPL-3.0-or-later
"""Drops a room's mirror, in every worker, when Synapse rewrites what it was read from."""

from . import database
from .mirrors import Mirrors

# Synapse passes invalidations of a cache with this name to the other workers. One without the
# module ignores them.
CACHE_NAME = "roomstate_mirrors"


class Evictions:
    def __init__(self, hs, mirrors: Mirrors):
        self._store, self._mirrors = hs.get_datastores().main, mirrors

    def install(self):
        store = self._store
        store.register_external_cached_function(CACHE_NAME, self)
        store._censor_event_txn = self._announcing("censored", store._censor_event_txn)
        store.mark_event_rejected_txn = self._announcing("verdict", store.mark_event_rejected_txn)
        # Synapse calls this in every worker by itself, after a purge of history or of a whole room.
        forget_events = store._invalidate_caches_for_room_events

        def after_purge(room_id: str):
            self._mirrors.evict(room_id, "purge")
            forget_events(room_id)

        store._invalidate_caches_for_room_events = after_purge

    def invalidate(self, key: tuple[str, str, str]):
        reason, room_id, event_id = key
        if reason == "censored":
            self._mirrors.note_censored(room_id, event_id)
        else:
            self._mirrors.evict(room_id, reason)

    def invalidate_all(self):
        self._mirrors.evict_all("purge")

    def _announcing(self, reason: str, rewrite):
        def rewrite_and_announce(txn, event_id: str, *arguments, **named):
            rewrite(txn, event_id, *arguments, **named)
            if room_id := database.read_room_id(txn, event_id):
                key = (reason, room_id, event_id)
                txn.call_after(self.invalidate, key)
                self._store._send_invalidation_to_replication(txn, CACHE_NAME, key)

        return rewrite_and_announce
