# SPDX-License-Identifier: AGPL-3.0-or-later
"""A real Synapse inside the tests' process, on SQLite, and rooms to feed it."""

import functools
import hashlib
import itertools
import logging
import sys
import tempfile
import threading
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "tools/synapse"))

from homeserver import Homeserver
from prometheus_client import REGISTRY
from roomstate_synapse import Roomstate
from signedjson.key import decode_signing_key_base64, encode_verify_key_base64, get_verify_key
from synapse.api.room_versions import RoomVersions
from synapse.crypto.event_signing import add_hashes_and_signatures
from synapse.events import make_event_from_dict
from synapse.events.utils import prune_event
from twisted.internet import defer, reactor, threads
from unpaddedbase64 import encode_base64

VERSION = RoomVersions.V10
MEMBER, LEVELS = "m.room.member", "m.room.power_levels"
ADMIN = "@admin:home.test"
# Synapse has the keys of these servers, and of no other.
KNOWN = ("home.test", "far.test")
NUMBERS = itertools.count()


def key_of(server: str):
    seed = encode_base64(hashlib.sha256(server.encode()).digest())
    return decode_signing_key_base64("ed25519", "a", seed)


def parse(event: dict):
    return make_event_from_dict(dict(event), VERSION)


def blanked(event: dict) -> dict:
    return prune_event(parse(event)).get_pdu_json()


class Room:
    """A public room. Its events are JSON, under labels."""

    def __init__(self):
        self.id, self.events, self.ids = "!room:home.test", {}, {}
        # The labels of the entries, as if the history had no fork.
        self.state: dict[tuple[str, str], str] = {}
        self.set("create", "m.room.create", {"creator": ADMIN, "room_version": "10"}, auth="")
        self.member("admin", ADMIN, ADMIN, "join", "create")
        self.set("levels", LEVELS, {"users": {ADMIN: 100}, "invite": 0}, auth="create admin")
        self.set("rules", "m.room.join_rules", {"join_rule": "public"})

    def add(self, label: str, fields: dict, auth="create levels admin", prev: str | None = None):
        """`auth` and `prev` are labels. By default, the admin builds on the newest event."""
        parents = list(self.events)[-1:] if prev is None else prev.split()
        event = {"sender": ADMIN, "content": {}} | self.place(parents, auth.split()) | fields
        server = event["sender"].partition(":")[2]
        add_hashes_and_signatures(VERSION, event, server, key_of(server))
        self.events[label], self.ids[label] = event, parse(event).event_id
        if "state_key" in event:
            self.state[event["type"], event["state_key"]] = label

    def place(self, parents: list[str], auth: list[str]) -> dict:
        return {
            "room_id": self.id,
            "prev_events": [self.ids[it] for it in parents],
            "auth_events": [self.ids[it] for it in auth],
            "depth": len(self.events) + 1,
            "origin_server_ts": 1_700_000_000_000 + len(self.events),
        }

    def set(self, label: str, kind: str, content: dict, **place):
        self.add(label, {"type": kind, "state_key": "", "content": content}, **place)

    def member(self, label: str, sender: str, target: str, membership: str, auth: str, **place):
        content = {"membership": membership, "displayname": label}
        fields = {"type": MEMBER, "sender": sender, "state_key": target, "content": content}
        self.add(label, fields, auth, **place)


class Synapse(Homeserver):
    """With `config`, it has the module."""

    async def start(self, config: dict | None):
        updates = self.store.db_pool.updates
        while not await updates.has_completed_background_updates():
            await updates.do_next_background_update(False)
        public = {it: encode_verify_key_base64(get_verify_key(key_of(it))) for it in KNOWN}
        await self.trust({name: {"ed25519:a": key} for name, key in public.items()})
        if config is not None:
            Roomstate(Roomstate.parse_config(config), self.hs.get_module_api())

    def count(self, metric: str, **labels) -> float:
        labels["server_name"] = self.hs.hostname
        return REGISTRY.get_sample_value(f"roomstate_{metric}_total", labels) or 0

    async def current_state(self, room: Room) -> dict:
        return dict(await self.store.get_partial_current_state_ids(room.id))


class SynapseTest(unittest.TestCase):
    def setUp(self):
        start_reactor()
        self.addCleanup(logging.disable, logging.NOTSET)

    async def synapse(self, config: dict | None) -> Synapse:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        synapse = Synapse(Path(folder.name), server_name=f"own{next(NUMBERS)}.test")
        await synapse.start(config)
        return synapse


@functools.cache
def start_reactor():
    threading.Thread(target=reactor.run, args=[False], daemon=True).start()


def in_reactor(test):
    """Runs an asynchronous test where Synapse runs. One that hangs fails after two minutes."""

    @functools.wraps(test)
    def run(self):
        threads.blockingCallFromThread(
            reactor, lambda: defer.ensureDeferred(test(self)).addTimeout(120, reactor)
        )

    return run
