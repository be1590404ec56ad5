"""Joins that the vectors do not have, in rooms whose witnesses' keys are known. test_vectors.py runs these too.

With ROOMSTATE set to the path of a `roomstate` binary, `roomstate verify` must agree on each join in `Rules`.
"""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from events import CREATE, JOIN_RULES, POWER_LEVELS, canonical, member, redacted
from forge import CREATOR, KEY_ID, KEYS, NOW, SIGNING_KEYS, TRUST, USER, SmallRoom
from forge import certificate_bytes, reply_bytes, signed_vouch
from newcomer import verify_welcome
from notation import CHUNK, H, Reader, Refused, Writer
from rules import AUTHORISER
from statements import Signature, verify_reply
from step import step_to_join
from tries import state_path, verify_entry

VERSIONS = range(6, 13)
MODERATOR = "@moderator:other"


def room_with(version, join_rule="public", levels=None, **create_content):
    room = SmallRoom(version, **create_content)
    room.add(member(CREATOR), {"membership": "join"})
    room.add(POWER_LEVELS, levels or {"users": {}})
    if join_rule:
        room.add(JOIN_RULES, {"join_rule": join_rule})
    return room


def welcome(room, join, replies=None, from_template=(), trust=TRUST, now=NOW, certificate=None):
    if replies is None:
        replies = {name: reply_bytes(room.statement(name)) for name in ["w1", "w2"]}
    data = room.welcome(certificate or room.certificate(join))
    return verify_welcome(data, join.json, room.room.version, "contact", trust, now, replies, from_template)


def seal_by_roomstate(room, certificate):
    """The join's seal as `roomstate verify` finds it, or None if that refuses."""
    policy = {"witnesses": TRUST.witnesses, "threshold": TRUST.threshold}
    files = {name: room.statement(name) for name in ["w1", "w2"]}
    files |= {"keys": json.dumps(KEYS).encode(), "policy": json.dumps(policy).encode()}
    files["join"] = certificate_bytes(certificate, SIGNING_KEYS["contact"])
    (join,) = certificate.finding.events
    arguments = f"verify join --at {join} --keys keys --policy policy --statements w1 w2 --json"
    with tempfile.TemporaryDirectory() as folder:
        for name, data in files.items():
            Path(folder, name).write_bytes(data)
        command = [Path(os.environ["ROOMSTATE"]).resolve(), *arguments.split()]
        result = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    assert result.returncode == 0 or result.stderr.startswith("refused:"), result
    return None if result.returncode else bytes.fromhex(json.loads(result.stdout)["seal"])


class Case(unittest.TestCase):
    def expect(self, fault, room, join, **more):
        """The welcome must be refused for this fault, or accepted if the fault is None."""
        with self.subTest(version=room.room.version, fault=fault):
            if fault is None:
                self.assertEqual(welcome(room, join, **more).record.id, join.id)
            else:
                self.assertRaisesRegex(Refused, fault, welcome, room, join, **more)


class Rules(Case):
    """The witnesses are honest, and the contact says that the join is accepted."""

    def expect(self, fault, room, join, certificate=None):
        certificate = certificate or room.certificate(join)
        super().expect(fault, room, join, certificate=certificate)
        if "ROOMSTATE" in os.environ:
            seal = None if fault else welcome(room, join, certificate=certificate).record.link.seal
            self.assertEqual(seal_by_roomstate(room, certificate), seal)

    def test_each_join_rule_and_membership(self):
        since = {"invite": 6, "knock": 7, "restricted": 8, "knock_restricted": 10, "private": 13, None: 6}
        for version in VERSIONS:
            for rule in ["public", *since]:
                for before in [None, "invite", "join", "leave", "ban"]:
                    room = room_with(version, rule)
                    if before:
                        room.add(member(USER), {"membership": before}, USER if before == "join" else CREATOR)
                    allowed = rule == "public" or (version >= since[rule] and before in ("invite", "join"))
                    fault = "is banned" if before == "ban" else None if allowed else "nobody|not invited"
                    self.expect(fault, room, room.join())

    def test_the_creator_joins_first(self):
        for version in VERSIONS:
            room = SmallRoom(version)
            self.expect(None, room, room.join(CREATOR))
            self.expect("not invited", room, room.join())

    def test_a_room_that_does_not_federate(self):
        for version in VERSIONS:
            room = room_with(version, **{"m.federate": False})
            self.expect("does not federate", room, room.join())
            self.expect(None, room, room.join("@local:contact"))
        for value in [True, 1, "true", None]:
            room = room_with(10, **{"m.federate": value})
            self.expect(None if value is True else "does not federate", room, room.join())

    def test_the_length_of_the_user_id(self):
        room = room_with(10)
        self.expect(None, room, room.join(f"@{'a' * 250}:new"))
        self.expect("too many characters", room, room.join(f"@{'a' * 251}:new"))
        self.expect("too many bytes", room, room.join(f"@{'é' * 126}:new"))

    def test_a_ban_that_the_join_does_not_cite(self):
        for version in VERSIONS:
            room = room_with(version)
            cited = [*room.state.values()][version == 12 :]
            cited.remove(room.state[member(CREATOR)])
            room.add(member(USER), {"membership": "ban"})
            self.expect("is banned", room, room.join(auth=cited))

    def test_an_invitation_that_the_join_does_not_cite(self):
        room = room_with(10, "invite")
        room.add(member(USER), {"membership": "invite"})
        self.expect("not invited", room, room.join(auth=[room.state[CREATE], room.state[JOIN_RULES]]))

    def test_restricted_joins(self):
        for version in range(8, 13):
            for level, membership, fault in [(50, "join", None), (49, "join", "may not"), (50, "leave", "not joined")]:
                room = room_with(version, "restricted", {"invite": 50, "users": {MODERATOR: level}})
                room.add(member(MODERATOR), {"membership": membership}, MODERATOR)
                self.expect(fault, room, room.join(**{AUTHORISER: MODERATOR}))
                self.expect(None if version == 12 else "may not", room, room.join(**{AUTHORISER: CREATOR}))

    def test_an_additional_creator_authorises(self):
        for version in [11, 12]:
            room = room_with(version, "restricted", {"invite": 50}, additional_creators=[MODERATOR])
            room.add(member(MODERATOR), {"membership": "join"}, MODERATOR)
            self.expect(None if version == 12 else "may not", room, room.join(**{AUTHORISER: MODERATOR}))

    def test_levels_that_are_not_integers(self):
        for name in ["invite", "ban", "users_default", "kick"]:
            for value in [" +50 ", None, True, "many", []]:
                room = room_with(9, levels={name: value})
                is_bad = name != "kick" and value in ("many", [])
                self.expect("not a number" if is_bad else None, room, room.join())

    def test_signatures_on_the_join(self):
        room = room_with(10, "restricted")
        for signers in [[], ["new"], ["contact"], ["new", "other"], ["new", "contact", "other"]]:
            self.expect("other signatures", room, room.join(signers=signers, **{AUTHORISER: CREATOR}))
        self.expect("has no server", room, room.join(signers=["new"], **{AUTHORISER: None}))
        room = room_with(7)
        self.expect(None, room, room.join(signers=["new"], **{AUTHORISER: CREATOR}))
        join = room.join(displayname="Redacted")
        right_start = bytes(SIGNING_KEYS["new"].verify_key)[:4]
        for fault, change in [
            (None, {"key_start": right_start}),
            ("not good", {"key_start": b"else"}),
            ("not good", {"value": room.join().signatures[0].value}),
            ("not good", {"key_id": "ed25519:unknown"}),
        ]:
            self.expect(fault, room, join._replace(signatures=(join.signatures[0]._replace(**change),)))

    def test_auth_events(self):
        room = room_with(10)
        create, rules = room.state[CREATE], room.state[JOIN_RULES]
        rejected = room.add(member(USER), {"membership": "invite"}, accepted=False)
        self.expect("same type and state key", room, room.join(auth=[create, rules, rules]))
        self.expect("may cite", room, room.join(auth=[create, rules, room.state[member(CREATOR)]]))
        self.expect("create event is not among", room, room.join(auth=[rules]))
        self.expect("is rejected", room, room.join(auth=[create, rules, rejected]))
        room = room_with(12)
        self.expect("which is implied", room, room.join(auth=[room.state[CREATE], room.state[JOIN_RULES]]))

    def test_an_auth_event_outside_the_closure(self):
        room = room_with(10)
        join_rules = [room.state[JOIN_RULES]]
        join_rules += [room.add(JOIN_RULES, {"join_rule": "public"}) for _ in range(2)]
        join = room.join(auth=[room.state[CREATE], join_rules[0]])
        self.expect("not in the closure", room, join)
        self.expect(None, room, join, certificate=room.certificate(join, join_rules[:0:-1]))
        self.expect("known seal", room, join, certificate=room.certificate(join, join_rules[1:]))


class Lies(Case):
    def test_a_step_that_is_no_join(self):
        room = room_with(10)
        self.expect("not a join", room, room.event(member(USER), {"membership": "leave"}, USER, signers=["new"]))
        self.expect("not a join", room, room.event(member(CREATOR), {"membership": "join"}, USER, signers=["new"]))

    def test_another_room_than_the_create_event_began(self):
        for version, fault, change in [(10, "another version", {"version": 9}), (12, "another ID", {"id": "!other"})]:
            room = SmallRoom(version)
            room.room = room.room._replace(**change)
            self.expect(fault, room, room.join(CREATOR))

    def test_a_create_event_whose_redaction_hides_that_it_does_not_federate(self):
        room = room_with(10, **{"m.federate": False})
        certificate = room.certificate(room.join())
        items, name = certificate.transcript.items, ("event", room.room.create)
        items[name] = items[name]._replace(json=redacted(items[name].json, 10), mismatched=True)
        self.expect("needs to be whole", room, room.join(), certificate=certificate)

    def test_a_ban_passed_off_as_another_leaf(self):
        room = room_with(10)
        ban = room.add(member(USER), {"membership": "ban"})
        r, w = Reader(room.entry_proof(member(USER)), CHUNK), Writer(CHUNK)
        w.list(r.list(r.hash), w.hash), w.byte(1), w.hash(state_path(member(USER))), w.hash(ban)
        with self.assertRaisesRegex(Refused, "the other leaf is in the range"):
            verify_entry(w.data, room.room, room.roots().state, member(USER))

    def test_an_anchor_from_before_the_ban(self):
        room = room_with(10)
        old, statement = room.certificate(room.join()), room.statement("w1")
        room.add(member(USER), {"membership": "ban"})
        join = room.join()
        with self.assertRaisesRegex(Refused, "not about the join's parents"):
            step_to_join(old._replace(steps=[join]), KEYS)
        with self.assertRaisesRegex(Refused, "about other events"):
            verify_reply(reply_bytes(statement), "w1", join.json["prev_events"], KEYS)


class Limits(unittest.TestCase):
    def is_read(self, version, content, auth=()):
        room, key = room_with(version), ("m.room.topic", "")
        event = room.event(key, content, CREATOR, auth)
        room.events[event.id], room.state[key] = event, event.id
        room.records[event.id] = room.records[room.room.create]._replace(id=event.id, key=key)
        try:
            return bool(verify_entry(room.entry_proof(key), room.room, room.roots().state, key))
        except Refused:
            return False

    def test_the_size_of_an_event(self):
        without = len(canonical(room_with(10).event(("m.room.topic", ""), {"a": ""}, CREATOR, []).json))
        most = 65536 - without - 120 - len("contact")
        self.assertEqual([self.is_read(10, {"a": "a" * length}) for length in [most, most + 1]], [True, False])

    def test_nesting(self):
        contents = [{"a": json.loads("[" * levels + "]" * levels)} for levels in [125, 126]]
        self.assertEqual([self.is_read(10, content) for content in contents], [True, False])

    def test_the_number_of_auth_events(self):
        auth = [H(bytes([n])) for n in range(11)]
        for version, most in [(11, 10), (12, 9)]:
            self.assertEqual([self.is_read(version, {}, auth[:count]) for count in [most, most + 1]], [True, False])


class Witnesses(Case):
    def setUp(self):
        self.room = room_with(12)
        self.join = self.room.join()

    def replies(self, *names, until=NOW, clock=NOW):
        return {name: reply_bytes(self.room.statement(name, until), clock) for name in names}

    def is_stale(self, replies, **more):
        return welcome(self.room, self.join, replies, **more).is_stale

    def refuse(self, replies, **more):
        self.expect("witnesses vouch", self.room, self.join, replies=replies, **more)

    def test_who_does_not_count(self):
        one = self.replies("w1")
        self.refuse(one)
        self.refuse(self.replies("w1", "other"))
        self.refuse(self.replies("w1", "contact"), trust=TRUST._replace(witnesses=["w1", "contact"]))
        self.refuse(one, from_template=[self.room.statement("w1")])
        self.refuse(one | {"w2": self.replies("w3")["w3"]})
        self.refuse(one, from_template=[self.room.statement("w2", key_of="contact")])
        self.refuse(one, from_template=[room_with(12, "invite").statement("w2")])
        for twin in ["w1", "contact"]:
            replies = one | {"w2": reply_bytes(self.room.statement("w2", key_of=twin))}
            self.refuse(replies, trust=TRUST._replace(keys=KEYS | {"w2": KEYS[twin]}))

    def test_a_bad_signature_is_passed_over(self):
        from_template = [b"", self.room.statement("w3", key_of="other"), self.room.statement("w2")]
        self.expect(None, self.room, self.join, replies=self.replies("w1") | {"w3": b""}, from_template=from_template)

    def test_signatures_in_the_anchor_do_not_count(self):
        certificate = self.room.certificate(self.join)
        signer = Signature("w2", KEY_ID, b"")
        vouch = signed_vouch(self.room.room.create, certificate.claim, signer, SIGNING_KEYS["w2"])
        self.refuse(self.replies("w1"), certificate=certificate._replace(vouches=[vouch]))

    def test_staleness(self):
        fresh, old = self.replies("w1"), NOW - 30_000
        self.assertFalse(self.is_stale(fresh | self.replies("w2", until=old + 1)))
        self.assertTrue(self.is_stale(fresh | self.replies("w2", until=old)))
        self.assertTrue(self.is_stale(fresh | self.replies("w2", until=0, clock=1)))
        self.assertFalse(self.is_stale(self.replies("w1", until=old) | self.replies("w2", "w3")))

    def test_a_reply_is_aged_by_its_own_clock(self):
        self.assertFalse(self.is_stale(self.replies("w1", "w2"), now=NOW + 3_600_000))
        self.assertTrue(self.is_stale(self.replies("w1", "w2", clock=NOW + 30_000)))

    def test_an_old_signature_from_the_template_does_not_count(self):
        from_template = [self.room.statement("w2")]
        self.assertFalse(self.is_stale(self.replies("w1"), from_template=from_template, now=NOW + 29_999))
        self.refuse(self.replies("w1"), from_template=from_template, now=NOW + 30_000)


if __name__ == "__main__":
    unittest.main()
