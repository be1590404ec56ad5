# SPDX-License-Identifier: AGPL-3.0-or-later
"""What the witnesses must have said before the module skips a check, or stores an event's content."""

from unittest.mock import AsyncMock

from harness import in_reactor
from synapse.api.errors import HttpResponseException, SynapseError
from test_joins import NOT_FOUND, JoinTest, Remote

ANSWERS = {
    "signs": {"proof": ""},
    "lacks_room": NOT_FOUND,
    "lacks_parent": HttpResponseException(503, "Unavailable", b'{"errcode": "M_UNKNOWN"}'),
    "refuses_question": HttpResponseException(400, "Bad", b'{"errcode": "M_INVALID_PARAM"}'),
    "proxy_404": HttpResponseException(404, "Not Found", b"<html>"),
    "down": ConnectionError(),
}


class DefaultSettings(JoinTest):
    async def outcome(self, answers: str, version="10", contacts=("contact",), **settings) -> str:
        self.setUp()
        await self.start(unverifiable=None, **settings)
        by_name = dict(zip(("w1", "w2"), answers.split()))

        async def answer(witness, *_, **__):
            return await AsyncMock(side_effect=[ANSWERS[by_name[witness]]])()

        self.own.hs.get_federation_http_client().post_json = answer
        transport = self.own.hs.get_federation_client().transport_layer
        transport.make_membership_event.side_effect = lambda *_, **__: {
            "event": dict(self.template),
            "room_version": version,
        }
        joining = self.own.hs.get_federation_handler()
        try:
            await joining._make_and_verify_event(
                contacts, self.room.id, self.user, "join", {}
            )
        except SynapseError as error:
            self.assertIn("Cannot verify", str(error))
            return "refused"
        return "unverified" if self.own.count("joins", outcome="unverified") else "proven"

    @in_reactor
    async def test_only_witnesses_that_lack_the_room_let_a_join_go_unchecked(self):
        for answers, threshold, expected in (
            ("signs signs", 2, "proven"),
            ("lacks_room lacks_room", 2, "unverified"),
            ("lacks_parent lacks_parent", 2, "refused"),
            ("lacks_room signs", 2, "refused"),
            ("lacks_room down", 1, "refused"),
            ("proxy_404 proxy_404", 2, "refused"),
        ):
            self.assertEqual(await self.outcome(answers, threshold=threshold), expected, answers)

    @in_reactor
    async def test_a_false_room_version_skips_no_check(self):
        self.assertEqual(await self.outcome("refuses_question refuses_question", "5"), "refused")
        self.assertEqual(await self.outcome("lacks_room lacks_room", "5"), "unverified")

    @in_reactor
    async def test_the_only_witness_as_second_contact_excuses_no_other_template(self):
        for contacts in ("contact", "w1"), ("w1",):
            outcome = await self.outcome("lacks_parent", contacts=contacts, witnesses=["w1"])
            self.assertEqual(outcome, "refused", contacts)


class Redactions(JoinTest):
    @in_reactor
    async def test_an_event_that_the_witnesses_keep_whole_stays_redacted(self):
        await self.start()
        self.contact.blank("levels", "bob")
        self.w1.redacted = self.w2.redacted = ["levels", "bob"]
        await self.join()
        await self.assert_has_state(blank={"levels", "bob"})
        self.assert_counts()

    @in_reactor
    async def test_one_witness_that_has_ignored_a_redaction_brings_no_content_back(self):
        await self.start(witnesses=["w1", "w2", "w3"])
        self.servers["w3"] = Remote(self.room)
        for name in ("contact", "w2", "w3"):
            self.servers[name].blank("encryption", "bob")
        await self.join()
        await self.assert_has_state(blank={"encryption", "bob"})
        self.assert_counts()

    @in_reactor
    async def test_a_witness_that_could_decide_is_not_passed_over(self):
        await self.start(witnesses=["w1", "w2", "w3"])
        self.servers["w3"] = Remote(self.room)
        self.servers["w3"].refuse("send_join")
        self.contact.blank("encryption")
        self.w2.blank("encryption")
        with self.assertRaisesRegex(SynapseError, "Cannot verify"):
            await self.begin_join()
