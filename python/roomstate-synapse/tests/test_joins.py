# SPDX-License-Identifier: AGPL-3.0-or-later
"""What a real Synapse stores at a verified join. The other servers and the hash are stood in for."""

from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

from harness import ADMIN, MEMBER, Room, SynapseTest, blanked, in_reactor, key_of, parse
from roomstate_synapse import Roomstate, patience, pending
from signedjson.sign import sign_json
from synapse.api.errors import HttpResponseException, SynapseError
from synapse.federation.transport.client import SendJoinResponse, StateRequestResponse
from synapse.module_api.errors import ConfigError
from twisted.internet.defer import Deferred

TROLL = "@troll:far.test"
ENCRYPTION = {"algorithm": "m.megolm.v1.aes-sha2"}
NOT_FOUND = HttpResponseException(404, "Not Found", b'{"errcode": "M_NOT_FOUND"}')


def padded(event: dict) -> dict:
    """A copy that is too large for Synapse, although its hash and its signatures hold."""
    junk = {"junk.test": {"ed25519:a": "A" * 70_000}}
    return event | {"signatures": event["signatures"] | junk}


class Remote:
    """A server in the room. It is honest until its attributes are changed."""

    def __init__(self, room: Room):
        self.room, self.copies, self.state = room, dict(room.events), dict(room.state)
        self.omits_members, self.has_join = True, False
        # The members that a partial answer names.
        self.named: list[str] = []
        # By endpoint: what it does first.
        self.before = {}
        # What it makes of the join that it gives back.
        self.echo = lambda join: join
        # The events that it lists as redacted, whichever copies it gives.
        self.redacted: list[str] = []

    def blank(self, *labels: str):
        self.copies |= {label: blanked(self.copies[label]) for label in labels}

    def refuse(self, *endpoints: str):
        refusal = AsyncMock(side_effect=HttpResponseException(403, "Forbidden", b"{}"))
        self.before |= dict.fromkeys(endpoints, refusal)

    async def answer(self, endpoint: str, *arguments):
        await self.before.get(endpoint, AsyncMock())()
        return getattr(self, endpoint)(*arguments)

    def send_join(self, join: dict, omit_members: bool):
        self.has_join, is_partial = True, omit_members and self.omits_members
        labels = [it for key, it in self.state.items() if not (is_partial and key[0] == MEMBER)]
        state, join = self.read(labels + self.named), self.echo(join)
        return SendJoinResponse(
            self.chain(),
            state,
            join,
            event=parse(join),
            members_omitted=is_partial,
            servers_in_room=["contact"],
        )

    def state_ids(self, event_id: str):
        self.event(event_id)
        chain = [event.event_id for event in self.chain()]
        return {
            "pdu_ids": [self.room.ids[it] for it in self.state.values()],
            "auth_chain_ids": chain,
        }

    def whole_state(self, event_id: str):
        if event_id not in self.room.ids.values() and not self.has_join:
            raise HttpResponseException(403, "Forbidden", b"{}")
        return StateRequestResponse(self.chain(), self.read(self.state.values()))

    def event(self, event_id: str):
        copies = [it for label, it in self.copies.items() if self.room.ids[label] == event_id]
        if not copies:
            raise NOT_FOUND
        return {"pdus": copies}

    def chain(self) -> list:
        cited = {it for event in self.room.events.values() for it in event["auth_events"]}
        return self.read(label for label in self.copies if self.room.ids[label] in cited)

    def read(self, labels) -> list:
        return [parse(self.copies[label]) for label in labels]


class JoinTest(SynapseTest):
    def setUp(self):
        super().setUp()
        self.room = room = Room()
        room.set("encryption", "m.room.encryption", ENCRYPTION)
        room.member("troll", TROLL, TROLL, "join", "create levels rules")
        room.member("ban", ADMIN, TROLL, "ban", "create levels admin troll")
        room.member("bob", "@bob:far.test", "@bob:far.test", "join", "create levels rules")
        self.enterContext(patch("roomstate.check_join_proof", return_value=("state", "members")))
        self.enterContext(patch("roomstate.is_state", self.is_state))

    def shorten_patience(self):
        """Only where a server is silent. On a slow machine, any server would then pass for that."""
        self.enterContext(patch.object(patience, "PATIENCE_SECONDS", 0.2))

    def is_state(self, entries, _state_hash, members_hash=None) -> bool:
        def proven(pairs):
            return {it for it in pairs if not (members_hash and it[0][0] == MEMBER)}

        return proven(entries) == proven(self.true_state().items())

    def true_state(self) -> dict:
        return {key: self.room.ids[label] for key, label in self.room.state.items()}

    async def start(self, mode="on", unverifiable="refuse", **settings):
        self.room.add("parent", {"type": "m.room.message"})
        self.servers = {name: Remote(self.room) for name in ("contact", "w1", "w2")}
        self.contact, self.w1, self.w2 = self.servers.values()
        config = {"mode": mode, "witnesses": ["w1", "w2"]}
        config |= {"unverifiable": unverifiable} if unverifiable else {}
        self.own = await self.synapse(config | settings)
        self.user = f"@user:{self.own.hs.hostname}"
        http = self.own.hs.get_federation_http_client()
        http.get_json = self.get_json
        http.post_json = AsyncMock(return_value={"proof": ""})
        self.own.hs.get_federation_client().transport_layer = self.transport()

    async def get_json(self, server: str, _path: str, **_) -> dict:
        redacted = [self.room.ids[it] for it in self.servers[server].redacted]
        return {"verify_keys": {}, "events": redacted}

    def transport(self):
        def ask(server: str, *question):
            return self.servers[server].answer(*question)

        self.template = template = self.room.place(["parent"], ["create", "levels", "rules"])
        template |= {"type": MEMBER, "sender": self.user, "state_key": self.user, "content": {}}
        template["content"]["membership"] = "join"
        return SimpleNamespace(
            make_membership_event=AsyncMock(return_value={"event": template, "room_version": "10"}),
            send_join_v2=lambda destination, content, omit_members, **_: ask(
                destination, "send_join", content, omit_members
            ),
            get_room_state_ids=lambda server, _room, event_id: ask(server, "state_ids", event_id),
            get_room_state=lambda _version, server, _room, event: ask(server, "whole_state", event),
            get_event=lambda server, event_id, timeout: ask(server, "event", event_id),
        )

    async def begin_join(self, contacts=("contact",)):
        joining = self.own.hs.get_federation_handler()
        await joining.do_invite_join(contacts, self.room.id, self.user, {"displayname": "Own"})

    async def join(self, contacts=("contact",)):
        await self.begin_join(contacts)
        await self.wait_for_members()

    async def stored_join(self):
        state = await self.own.current_state(self.room)
        return await self.own.store.get_event(state[MEMBER, self.user])

    def add_redaction(self, **fields):
        """Only the contact has it. Its sender may have lost the power long ago."""
        fields |= {"type": "m.room.redaction", "redacts": self.room.ids["encryption"]}
        self.room.add("redaction", fields, prev="bob")
        self.room.state.pop(("m.room.redaction", ""), None)
        self.contact.copies["redaction"] = self.room.events["redaction"]

    async def wait_for_members(self):
        await self.wait_until(
            lambda: not self.own.hs.get_federation_handler()._active_partial_state_syncs
        )
        self.assertFalse(await self.own.store.is_partial_state_room(self.room.id))

    async def wait_until(self, holds):
        while not holds():
            await self.own.hs.get_module_api().sleep(0.02)

    async def store_early(self, *events: dict):
        """As after an earlier stay in the room."""
        await self.own.store.store_room(self.room.id, ADMIN, False, parse(events[0]).room_version)
        await self.own.handler._auth_and_persist_outliers(self.room.id, map(parse, events))

    async def assert_has_state(self, blank=(), without=()):
        """Synapse's current state is the true one, and each of its events can be read."""
        held = await self.own.current_state(self.room)
        del held[MEMBER, self.user]
        labels = {key: label for key, label in self.room.state.items() if label not in without}
        self.assertEqual(held, {key: self.room.ids[label] for key, label in labels.items()})
        for label in labels.values():
            event, stored = (
                self.room.events[label],
                await self.own.store.get_event(self.room.ids[label]),
            )
            content = (blanked(event) if label in blank else event)["content"]
            self.assertEqual(stored.get_pdu_json()["content"], content, label)

    def assert_counts(self, join=None, whole="verified", lies=0):
        """By default a join is called what its whole state is called."""
        join = join or whole
        lied = sum(self.own.count("lies", source=it) for it in ("send_join", "state_ids"))
        counts = (
            self.own.count("joins", outcome=join),
            self.own.count("whole_states", outcome=whole),
        )
        self.assertEqual((*counts, lied), (1, 1, lies))


class BeyondAGap(JoinTest):
    @in_reactor
    async def test_a_join_that_needs_one_attestation_is_not_called_verified(self):
        said = (("state", "members"), ["source"])
        check = self.enterContext(patch("roomstate.check_attestation", return_value=said))
        await self.start(assume_from=["source"])
        answers = [{"proof": ""}, {"attestation": "AA"}]
        self.own.hs.get_federation_http_client().post_json.side_effect = answers
        await self.join()
        await self.assert_has_state()
        self.assert_counts(join="attested", whole="attested")
        self.assertEqual(check.call_args.args[-1], ["source"])


class SendJoin(JoinTest):
    @in_reactor
    async def test_an_honest_contact_needs_no_witness_for_its_events(self):
        await self.start()
        for witness in (self.w1, self.w2):
            witness.refuse("send_join", "whole_state")
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_blank_copies_are_replaced_by_any_witness_that_has_whole_ones(self):
        await self.start()
        self.contact.named = ["bob"]
        for liar in (self.contact, self.w1):
            liar.blank("encryption", "levels", "bob")
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_an_event_that_is_redacted_everywhere_passes(self):
        await self.start()
        for server in self.servers.values():
            server.blank("encryption", "bob")
        await self.join()
        await self.assert_has_state(blank={"encryption", "bob"})
        self.assert_counts()

    @in_reactor
    async def test_a_blank_copy_that_too_few_confirm_is_refused(self):
        await self.start()
        self.contact.blank("encryption")
        self.w1.blank("encryption")
        self.w2.refuse("send_join")
        with self.assertRaisesRegex(SynapseError, "Cannot verify"):
            await self.begin_join()
        self.assertFalse(
            await self.own.store.have_seen_events(self.room.id, self.room.ids.values())
        )

    @in_reactor
    async def test_such_a_join_is_unverified_where_it_may_go_ahead(self):
        await self.start(unverifiable="join")
        self.contact.blank("encryption")
        for witness in (self.w1, self.w2):
            witness.refuse("send_join")
            witness.has_join = True
        await self.join()
        await self.assert_has_state()
        self.assert_counts(join="unverified")

    @in_reactor
    async def test_a_blank_copy_that_was_stored_earlier_gets_its_content(self):
        await self.start()
        earlier = [self.room.events[label] for label in ("create", "admin", "levels")]
        await self.store_early(*earlier, blanked(self.room.events["encryption"]))
        await self.own.store.get_event(self.room.ids["encryption"])
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_a_ban_is_kept_although_its_auth_event_is_left_out(self):
        await self.start()
        self.contact.omits_members = False
        del self.contact.copies["troll"]
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_a_ban_is_kept_although_its_signature_is_spoilt(self):
        await self.start(unverifiable="join")
        self.contact.omits_members = False
        self.contact.copies["ban"] = self.room.events["ban"] | {"signatures": {}}
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_shadow_mode_changes_nothing_and_calls_nothing_false_verified(self):
        await self.start(mode="shadow")
        self.contact.blank("encryption")
        await self.join()
        await self.assert_has_state(blank={"encryption"})
        self.assert_counts("incomplete", "incomplete")

    @in_reactor
    async def test_our_own_join_is_stored_as_we_made_it(self):
        for spoil in (blanked, padded, lambda join: join | {"junk": 1}):
            self.setUp()
            await self.start()
            self.contact.echo = spoil
            await self.join()
            self.assertEqual((await self.stored_join()).content.get("displayname"), "Own")
            self.assert_counts()

    @in_reactor
    async def test_it_keeps_the_signature_that_a_restricted_room_needs(self):
        await self.start()
        self.template["content"]["join_authorised_via_users_server"] = ADMIN
        self.contact.echo = lambda join: sign_json(blanked(join), "home.test", key_of("home.test"))
        self.servers["home.test"] = self.contact
        await self.join(["home.test"])
        join = (await self.stored_join()).get_pdu_json()
        self.assertIn("home.test", join["signatures"])
        self.assertEqual(join["content"].get("displayname"), "Own")

    @in_reactor
    async def test_a_blank_join_is_not_called_verified_in_shadow_mode(self):
        await self.start(mode="shadow")
        self.contact.echo = blanked
        await self.join()
        self.assert_counts(join="incomplete")

    @in_reactor
    async def test_copies_that_are_too_large_are_replaced(self):
        for omits_members in (True, False):
            self.setUp()
            await self.start()
            self.contact.named, self.contact.omits_members = ["bob"] * omits_members, omits_members
            for liar in (self.contact, self.w1):
                liar.copies |= {it: padded(liar.copies[it]) for it in ("encryption", "bob")}
            await self.join()
            await self.assert_has_state()
            self.assert_counts()

    @in_reactor
    async def test_a_redaction_that_a_false_member_cites_is_not_stored(self):
        await self.start()
        # Synapse takes only state events in an answer to `send_join`.
        self.add_redaction(state_key="")
        ghost = "@ghost:far.test"
        self.room.member("ghost", ghost, ghost, "join", "create levels redaction")
        del self.room.state[MEMBER, ghost]
        self.contact.copies["ghost"], self.contact.named = self.room.events["ghost"], ["ghost"]
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_nor_is_one_that_the_template_cites(self):
        await self.start()
        self.add_redaction(state_key="")
        honest = self.contact.chain
        self.contact.chain = lambda: honest() + self.contact.read(["redaction"])
        self.template["auth_events"].append(self.room.ids["redaction"])
        with self.assertRaises(SynapseError):
            await self.begin_join()
        self.template["auth_events"].pop()
        await self.join()
        await self.assert_has_state()

    @in_reactor
    async def test_an_unknown_room_version_makes_it_ask_the_next_server(self):
        await self.start()
        transport = self.own.hs.get_federation_client().transport_layer
        transport.make_membership_event = AsyncMock(
            side_effect=[{"event": dict(self.template), "room_version": it} for it in ("5", "10")]
        )
        await self.join(["w1", "contact"])
        self.assert_counts()

    @in_reactor
    async def test_a_join_whose_proof_cannot_be_saved_is_refused(self):
        await self.start()
        with patch.object(pending, "write_durably", side_effect=OSError("disk full")):
            with self.assertRaisesRegex(SynapseError, "Cannot verify.*disk full"):
                await self.begin_join()
        self.assertFalse(await self.own.current_state(self.room))

    @in_reactor
    async def test_a_saved_proof_that_cannot_be_read_stops_the_start(self):
        synapse = await self.synapse(None)
        folder = Path(synapse.hs.config.media.media_store_path).parent / "roomstate/joins"
        folder.mkdir(parents=True)
        (folder / "cut.json").write_text('{"event_id": ')
        config = {"mode": "on", "witnesses": ["w1"], "unverifiable": "refuse"}
        with self.assertRaisesRegex(ConfigError, "cut.json is unusable"):
            Roomstate(Roomstate.parse_config(config), synapse.hs.get_module_api())


class Members(JoinTest):
    @in_reactor
    async def test_a_redaction_among_the_auth_events_of_a_state_is_not_stored(self):
        await self.start()
        target = self.room.ids["encryption"]
        self.room.add("redaction", {"type": "m.room.redaction", "redacts": target})
        self.contact.copies["redaction"] = self.room.events["redaction"]
        honest = self.contact.chain

        async def begin_to_lie():
            self.contact.chain = lambda: honest() + self.contact.read(["redaction"])

        self.contact.before["state_ids"] = begin_to_lie
        await self.join()
        await self.assert_has_state()

    @in_reactor
    async def test_nor_is_one_that_the_contact_has_made_the_parent_of_the_join(self):
        await self.start()
        self.add_redaction()
        self.template["prev_events"] = [self.room.ids["redaction"]]
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_a_redaction_that_synapse_obeys_counts_only_if_the_witnesses_do(self):
        for is_obeyed in (False, True):
            self.setUp()
            await self.start()
            self.add_redaction()
            async with self.before_the_members_come():
                redaction = parse(self.room.events["redaction"])
                await self.own.handler._auth_and_persist_outliers(self.room.id, [redaction])
                for witness in (self.w1, self.w2):
                    witness.blank(*["encryption"] * is_obeyed)
            await self.assert_has_state(blank={"encryption"})
            self.assert_counts(whole="verified" if is_obeyed else "incomplete")

    def add_member_with_lost_key(self):
        self.room.member("lost", "@eve:gone.test", "@eve:gone.test", "join", "create levels rules")

    def hide_ban(self, server: Remote):
        server.state[MEMBER, TROLL] = "troll"

    @in_reactor
    async def test_the_proven_state_is_taken_from_any_witness(self):
        await self.start()
        self.hide_ban(self.contact)
        self.hide_ban(self.w1)
        await self.join()
        await self.assert_has_state()
        self.assert_counts(lies=1)

    @in_reactor
    async def test_a_contact_that_refuses_cannot_keep_a_false_member(self):
        await self.start()
        self.contact.named = ["troll"]
        self.contact.refuse("state_ids")
        await self.join()
        await self.assert_has_state()
        self.assert_counts()

    @in_reactor
    async def test_nor_can_one_that_never_answers(self):
        self.shorten_patience()
        await self.start()
        self.contact.named, self.contact.before["state_ids"] = ["troll"], Deferred
        await self.join()
        await self.assert_has_state()

    @in_reactor
    async def test_the_room_stays_partial_until_enough_witnesses_are_back(self):
        self.shorten_patience()
        self.add_member_with_lost_key()
        await self.start()
        for liar in (self.contact, self.w1):
            liar.copies["ban"] = self.room.events["ban"] | {"signatures": {}}
        self.w2.refuse("whole_state", "state_ids", "event")
        await self.begin_join()
        await self.wait_until(lambda: self.w2.before["whole_state"].call_count > 20)
        self.assertTrue(await self.own.store.is_partial_state_room(self.room.id))
        self.w2.before.clear()
        await self.wait_for_members()
        await self.assert_has_state(without={"lost"})
        self.assert_counts(whole="incomplete")

    @in_reactor
    async def test_a_lost_key_is_no_lie_even_if_the_parent_has_been_pulled_meanwhile(self):
        self.add_member_with_lost_key()
        await self.start()
        await self.join_beside_the_parent()
        await self.assert_has_state(without={"lost"})
        self.assert_counts(whole="incomplete")

    @in_reactor
    async def test_a_false_state_at_a_pulled_parent_is_not_taken(self):
        await self.start()
        self.hide_ban(self.contact)
        await self.join_beside_the_parent()
        await self.assert_has_state()

    @in_reactor
    async def test_an_event_that_only_the_contact_knows_cannot_keep_the_room_partial(self):
        self.shorten_patience()
        for silence in (AsyncMock(side_effect=HttpResponseException(403, "", b"{}")), Deferred):
            self.setUp()
            await self.start(unverifiable=None)
            self.contact.named = ["troll"]
            async with self.before_the_members_come():
                await self.receive_event_behind_a_gap()
                self.contact.before["state_ids"] = silence
            await self.assert_has_state()
            self.assert_counts()

    @in_reactor
    async def test_under_refuse_the_room_stays_partial_at_a_gap_that_the_witnesses_lack(self):
        self.shorten_patience()
        await self.start()
        joining, start = self.own.hs.get_federation_handler(), Mock()
        with patch.object(joining, "_start_partial_state_room_sync", start):
            await self.begin_join()
        await self.receive_event_behind_a_gap()
        module, failures = joining._sync_partial_state_room.__self__, []

        async def attempt(*arguments, sync_once=module._sync_once) -> bool:
            if len(failures) == 3:
                await Deferred()
            failures.append(not await sync_once(*arguments))
            return not failures[-1]

        module._sync_once = attempt
        joining._start_partial_state_room_sync(**start.call_args.kwargs)
        # The pause after the first attempt is as long as the patience.
        await self.wait_until(lambda: len(failures) >= 3 or not all(failures))
        self.assertTrue(await self.own.store.is_partial_state_room(self.room.id))

    async def receive_event_behind_a_gap(self):
        """Only the contact knows one of its parents."""
        self.room.ids["join"] = (await self.own.current_state(self.room))[MEMBER, self.user]
        self.room.add("gap", {"type": "m.room.message"}, prev="parent")
        self.room.add("behind", {"type": "m.room.message"}, prev="join gap")
        self.contact.copies["gap"] = self.room.events["gap"]
        behind = parse(self.room.events["behind"])
        await self.own.handler._process_pulled_event("contact", behind, backfilled=False)
        self.assertTrue(await self.own.store.is_partial_state_event(behind.event_id))

    async def join_beside_the_parent(self):
        """The join's parent enters the timeline, with the contact's state, before the members come."""
        async with self.before_the_members_come():
            state = await self.own.handler._get_state_ids_after_missing_prev_event(
                "contact", self.room.id, self.room.ids["parent"]
            )
            parent, states = parse(self.room.events["parent"]), self.own.hs.get_state_handler()
            context = await states.compute_event_context(parent, state, False)
            await self.own.handler.persist_events_and_notify(
                self.room.id, [(parent, context)], True
            )

    @asynccontextmanager
    async def before_the_members_come(self):
        joining, start = self.own.hs.get_federation_handler(), Mock()
        with patch.object(joining, "_start_partial_state_room_sync", start):
            await self.begin_join()
        yield
        joining._start_partial_state_room_sync(**start.call_args.kwargs)
        await self.wait_for_members()

    @in_reactor
    async def test_shadow_mode_counts_a_lie_and_refuses_nothing(self):
        await self.start(mode="shadow")
        self.hide_ban(self.contact)
        await self.join()
        held = await self.own.current_state(self.room)
        self.assertEqual(held[MEMBER, TROLL], self.room.ids["troll"])
        self.assert_counts(whole="incomplete", lies=1)
