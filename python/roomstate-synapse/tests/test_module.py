# SPDX-License-Identifier: AGPL-3.0-or-later
"""What needs no running Synapse. `roomstate-lab module` tests the rest."""

import unittest
from types import SimpleNamespace
from unittest.mock import patch

import synapse.server  # Synapse's modules cannot be imported in just any order.
import synapse.state
from prometheus_client import REGISTRY
from roomstate_synapse import Roomstate, internals
from roomstate_synapse.witnesses import why_unvouched
from synapse.api.errors import HttpResponseException
from synapse.module_api.errors import ConfigError


class Settings(unittest.TestCase):
    def test_the_default_changes_no_answer(self):
        config = Roomstate.parse_config(None)
        self.assertEqual((config.is_on, config.cross_check, config.witnesses), (False, 1, []))

    def test_a_bare_on_is_read_as_yaml_gives_it(self):
        self.assertTrue(Roomstate.parse_config({"mode": True}).is_on)

    def test_the_threshold_is_more_than_half_by_default(self):
        self.assertEqual(Roomstate.parse_config({"witnesses": list("abcd")}).threshold, 3)

    def test_mistakes_are_refused(self):
        for section in (
            {"mode": "off"},
            {"mood": "on"},
            {"memory_mib": 0},
            {"cross_check": 2},
            {"witnesses": "a"},
            {"witnesses": ["a", "a"], "threshold": 2},
            {"unverifiable": "refuse"},
        ):
            with self.subTest(section), self.assertRaises(ConfigError):
                Roomstate.parse_config(section)


class Refusals(unittest.TestCase):
    def test_every_witness_is_accounted_for(self):
        config = Roomstate.parse_config({"witnesses": ["a", "b", "c"]})
        absent = {"b": HttpResponseException(404, "Not Found", b'{"errcode": "M_NOT_FOUND"}')}
        self.assertEqual(
            why_unvouched(config, "a", {("state", "members"): ["c"]}, absent),
            "1 of the witnesses agree, and 2 must (c signed state; b does not hold this room; "
            "a is the server joined through, and does not count)",
        )


class UnknownSynapse(unittest.TestCase):
    def assert_installs_nothing(self, section: dict, why: str):
        # With nothing but a name, any attempt to install would raise an error.
        api, original = SimpleNamespace(server_name=why), synapse.state._make_state_cache_entry
        with self.assertLogs("roomstate_synapse", "ERROR") as logs:
            Roomstate(Roomstate.parse_config(section), api)
        self.assertIn(why, logs.output[0])
        self.assertIs(synapse.state._make_state_cache_entry, original)
        self.assertEqual(REGISTRY.get_sample_value("roomstate_installed", {"server_name": why}), 0)

    def test_another_release(self):
        with patch.object(internals, "version", return_value="1.999.0"):
            self.assert_installs_nothing({}, "this is 1.999.0")

    def test_it_does_not_start_where_it_could_not_refuse_a_join(self):
        section = {"mode": "on", "witnesses": ["a"], "unverifiable": "refuse"}
        with patch.object(internals, "version", return_value="1.999.0"):
            with self.assertRaisesRegex(ConfigError, "this is 1.999.0"):
                Roomstate(Roomstate.parse_config(section), SimpleNamespace(server_name="strict"))
            self.assert_installs_nothing(section | {"mode": "shadow"}, "this is 1.999.0")

    def test_a_changed_function_even_in_a_release_that_the_operator_vouches_for(self):
        with (
            patch.object(internals, "version", return_value="1.999.0"),
            patch.object(synapse.state, "_make_state_cache_entry", lambda state: None),
        ):
            self.assert_installs_nothing({"also_on_synapse": ["1.999.0"]}, "other parameters")
