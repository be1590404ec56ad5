"""A real Synapse homeserver inside this process, fed one PDU at a time.

Everything that decides anything is Synapse's: its parser, keyring, authorisation rules, state
resolution and SQLite store with the chain cover index. This file only calls them, in the order
in which Synapse treats an event that it pulls from another server.
"""

import logging
import traceback
from pathlib import Path

from signedjson.key import decode_verify_key_base64
from synapse.api.constants import RejectedReason
from synapse.api.errors import EventSizeError
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.app.homeserver import create_homeserver
from synapse.config.homeserver import HomeServerConfig
from synapse.event_auth import check_state_dependent_auth_rules
from synapse.federation.federation_base import InvalidEventSignatureError, event_from_pdu_json
from synapse.storage.keys import FetchKeyResult
from synapse.util.json import json_decoder

FOREVER_MS = 2**53
ORIGIN = "origin.test"


class Homeserver:
    """One homeserver, which takes any number of rooms with different IDs."""

    def __init__(self, directory: Path, **overrides):
        logging.disable(logging.CRITICAL)
        config = HomeServerConfig()
        config.parse_config_dict(settings(directory) | overrides, str(directory), str(directory))
        self.hs = create_homeserver(config)
        self.hs.setup()
        self.store = self.hs.get_datastores().main
        self.handler = self.hs.get_federation_event_handler()

    async def trust(self, keys: dict):
        """Stores server keys as if they had been fetched, valid for all time."""
        for server, by_id in keys.items():
            fetched = {
                key_id: FetchKeyResult(
                    decode_verify_key_base64(*key_id.split(":"), key), FOREVER_MS
                )
                for key_id, key in by_id.items()
            }
            response = {"verify_keys": {key_id: {"key": key} for key_id, key in by_id.items()}}
            await self.store.store_server_keys_response(server, server, 0, fetched, response)

    async def receive(self, text: str, version: str) -> dict:
        """Gives Synapse's answer to one PDU. `judge.py` lists the outcomes."""
        room_version = KNOWN_ROOM_VERSIONS[version]
        try:
            received = event_from_pdu_json(json_decoder.decode(text), room_version)
            self.handler._sanity_check_event(received)
        except Exception as error:
            return failure("malformed", error)
        try:
            client = self.hs.get_federation_client()
            event = await client._check_sigs_and_hash(room_version, received)
        except InvalidEventSignatureError as error:
            return failure("unsigned", error)
        except Exception as error:
            return failure("malformed", error)
        try:
            answer = await self.process(event)
        except EventSizeError as error:
            return failure("malformed", error)
        return {"id": event.event_id, "whole": event is received, **answer}

    async def process(self, event) -> dict:
        """Resolves the state before a validly signed event, authorises the event and stores it."""
        if await self.store.get_room(event.room_id) is None:
            await self.store.store_room(event.room_id, event.sender, False, event.room_version)
        ancestors = {*event.prev_event_ids(), *event.auth_event_ids()}
        if await self.store.have_events_in_timeline(ancestors) != ancestors:
            return {"outcome": "waiting"}

        try:
            context = await self.hs.get_state_handler().compute_event_context(event)
        except Exception as error:
            return failure("raised_in_merge" if in_rules(error) else "failed", error)
        state = sorted((await context.get_prev_state_ids()).values())
        try:
            # As history, so that soft failure and "current state", which depend on the order of
            # arrival and decide nothing at any event, are left out.
            await self.handler._process_received_pdu(ORIGIN, event, context, backfilled=True)
            answer = {"outcome": "rejected" if context.rejected else "accepted"}
        except EventSizeError:
            raise
        except Exception as error:
            answer = await self.after_error(event, context, error)
        return {**answer, "state": state}

    async def after_error(self, event, context, error: Exception) -> dict:
        """Tells where Synapse gave up, and stores the event as rejected if it was in the rules.

        Synapse forgets such an event, and so could say nothing about the events that build on it.
        """
        if await self.store.have_events_in_timeline([event.event_id]):
            return failure("rejected" if context.rejected else "accepted", error)
        try:
            await self.handler._check_event_auth(ORIGIN, event, context)
            return failure("unstorable", error)
        except Exception:
            context.rejected = RejectedReason.AUTH_ERROR
        try:
            await self.handler.persist_events_and_notify(event.room_id, [(event, context)], True)
        except Exception as second:
            return failure("unstorable", second)
        return failure("raised", error)


def in_rules(error: Exception) -> bool:
    frames = traceback.walk_tb(error.__traceback__)
    return any(frame.f_code is check_state_dependent_auth_rules.__code__ for frame, _ in frames)


def failure(outcome: str, error: Exception) -> dict:
    why = f"{type(error).__name__}: {error}"[:120]
    return {"outcome": outcome, "why": why.encode(errors="replace").decode()}


def settings(directory: Path) -> dict:
    return {
        "server_name": "judge.test",
        "signing_key": "ed25519 a " + "A" * 43,
        "macaroon_secret_key": "unused",
        "report_stats": False,
        "database": {"name": "sqlite3", "args": {"database": ":memory:"}},
        "media_store_path": str(directory / "media"),
        "listeners": [],
        # No request may leave this process, not even for an unknown key.
        "trusted_key_servers": [],
        "federation_domain_whitelist": [],
    }
