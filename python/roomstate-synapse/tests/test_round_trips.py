# SPDX-License-Identifier: AGPL-3.0-or-later
"""What a join waits for, on a network that answers all open requests in one step."""

import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock, patch

import synapse.server  # noqa: F401. Synapse's modules cannot be imported in just any order.
from roomstate_synapse import Roomstate
from roomstate_synapse.joins import Joins
from twisted.internet.defer import Deferred, ensureDeferred

JOIN = Mock(room_id="!room", room_version=SimpleNamespace(identifier="12"), prev_event_ids=list)


class Network:
    def __init__(self):
        self._open = []

    def endpoint(self, name: str, answer):
        def request(server, *_arguments, **_named):
            self._open.append((f"{name} {server}", Deferred(), answer))
            return self._open[-1][1]

        return request

    def round_trip(self) -> set[str]:
        """Answers the requests that are open, and names them."""
        requests, self._open = self._open, []
        for _, reply, answer in requests:
            reply.callback(answer)
        return {name for name, _, _ in requests}


class RoundTrips(unittest.TestCase):
    @patch("roomstate.check_join_proof", Mock(return_value=("state", "members")))
    def test_verifying_adds_one(self):
        network = Network()
        api = Mock(run_as_background_process=lambda _name, job, *rest: ensureDeferred(job(*rest)))
        client = api._hs.get_federation_http_client()
        client.get_json = network.endpoint("keys", {"verify_keys": {}})
        client.post_json = network.endpoint("proof", {"proof": ""})
        config = {"mode": "on", "witnesses": ["a", "b"], "unverifiable": "refuse"}
        joins = Joins(api, Roomstate.parse_config(config), Mock(), Path("no such folder"))
        joins._make_event = network.endpoint("make_join", ("contact", JOIN, None))

        made = ensureDeferred(joins.make_event(["contact"], "!room", "@user", "join", {}))
        self.assertEqual(network.round_trip(), {"make_join ['contact']", "keys a", "keys b"})
        self.assertEqual(network.round_trip(), {"proof a", "proof b"})
        self.assertEqual(made.result, ("contact", JOIN, None))
