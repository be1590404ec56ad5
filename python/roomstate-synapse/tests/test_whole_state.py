# SPDX-License-Identifier: AGPL-3.0-or-later
"""What a newcomer makes of the servers' answers about a join's members, where not all fit the hash.

Real servers cannot easily be made to lose a key, so Synapse and the hash are stood in for.
"""

import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import synapse.server  # noqa: F401. Synapse's modules cannot be imported in just any order.
from roomstate_synapse import Roomstate
from roomstate_synapse.joins import Joins
from roomstate_synapse.witnesses import Proof
from synapse.api.errors import FederationError

JOIN = SimpleNamespace(event_id="$join", room_id="!room", prev_event_ids=lambda: ["$parent"])
PROOF = Proof(state_hash="true", members_hash="", witnesses=["w1", "w2"])


async def taken(answers: dict[str, str], mode="on", backfilled=()) -> str | None:
    """The state that the join gets, when each server's answer leads Synapse to one of these."""

    async def context_of(server, _event):
        if server not in answers:
            raise FederationError("ERROR", 403, "it is down", affected="")
        state = AsyncMock(return_value={"key": answers[server]})
        return SimpleNamespace(partial_state=False, get_prev_state_ids=state)

    api = Mock(defer_to_thread=AsyncMock(side_effect=lambda job, *arguments: job(*arguments)))
    api._hs.get_datastores().main.have_events_in_timeline = AsyncMock(return_value=backfilled)
    config = Roomstate.parse_config({"mode": mode, "witnesses": PROOF.witnesses})
    joins = Joins(api, config, Mock(), Path(__file__).with_name("no such folder"))
    joins._context_of, joins._pending = context_of, Mock(of={JOIN.event_id: PROOF}.get)
    with patch("roomstate.is_state", lambda entries, state_hash: entries[0][1] == state_hash):
        try:
            return (await (await joins.context_of("contact", JOIN)).get_prev_state_ids())["key"]
        except FederationError:
            return None


@patch("roomstate_synapse.joins.logger", Mock())
class WholeState(unittest.IsolatedAsyncioTestCase):
    async def test_the_proven_state_is_taken_from_anybody(self):
        self.assertEqual(await taken({"contact": "true"}), "true")
        self.assertEqual(await taken({"contact": "false", "w1": "false", "w2": "true"}), "true")

    async def test_another_is_taken_only_if_every_witness_leads_to_it(self):
        self.assertEqual(await taken({"contact": "false", "w1": "thin", "w2": "thin"}), "thin")
        self.assertIsNone(await taken({"contact": "false", "w1": "false", "w2": "thin"}))
        self.assertIsNone(await taken({"contact": "false", "w1": "false"}))

    async def test_witnesses_that_synapse_would_not_really_ask_count_for_nothing(self):
        answers = dict.fromkeys(["contact", "w1", "w2"], "false")
        self.assertIsNone(await taken(answers, backfilled={"$parent"}))

    async def test_shadow_mode_refuses_nothing(self):
        self.assertEqual(await taken({"contact": "false", "w1": "true"}, "shadow"), "false")
