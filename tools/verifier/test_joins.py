"""The real joins in docs/vectors/join: as they were sent, with each byte changed, and forged by their contact."""

import json
import shlex
import unittest
from pathlib import Path

from certificates import REJECTED, Certificate, Transcript
from events import CREATE, Event, canonical, member, redacted, reference_hash, usual_hashes
from forge import certificate_bytes, sign, signed_vouch, statement_bytes, welcome_bytes, write_signature
from moves import feed_messages, verify_update
from nacl.signing import SigningKey
from newcomer import check_create_json, verify_welcome
from notation import H, Reader, Refused, Writer, from_base64
from statements import FOR_CERTIFICATE, Statement, Trust, verify_reply
from tries import StateLeaf, state_path
from verify import verify

VECTORS = Path(__file__).parents[2] / "docs/vectors/join"
CONTACT, OTHER_HASH = "127.0.0.1:8441", H(b"something else")


def with_each_byte_changed(data):
    """The bit that changes goes round with the place."""
    for at, byte in enumerate(data):
        yield at, data[:at] + bytes([byte ^ 1 << at % 8]) + data[at + 1 :]


def or_none(check, *arguments):
    try:
        return check(*arguments)
    except Refused:
        return None


class Vector:
    def __init__(self, folder):
        self.files = {path.name: path.read_bytes() for path in folder.iterdir()}
        self.cases = [*map(json.loads, self.files["cases.jsonl"].splitlines())]
        self.join = json.loads(self.files["join.json"])
        self.version = int(folder.name[1:].partition("-")[0])
        self.trust = Trust(json.loads(self.files["keys.json"]), **json.loads(self.files["policy.json"]))
        self.contact_key = SigningKey(from_base64(self.files["sender.key"].decode().split()[2]))
        self.replies = {name: self.files[f"w{n}.reply"] for n, name in enumerate(self.trust.witnesses, 1)}
        r = Reader(self.files["welcome.bin"])
        self.parts, self.create_json = [r.bytes() for _ in range(6)], r.bytes()
        self.certificate = Certificate.verify_sender(self.parts[0], self.trust.keys)

    def verify(self, welcome=None, **changes):
        given = {"join": self.join, "room_version": self.version, "contact": CONTACT, "replies": self.replies}
        given |= {"trust": self.trust, "now": self.join["origin_server_ts"]}
        return verify_welcome(welcome or self.files["welcome.bin"], **given | changes)

    def answer(self, case, files=None):
        files = self.files | (files or {})
        return or_none(verify, [*shlex.split(case["verify"]), "--keys", "keys.json"], files.__getitem__)

    def forged(self, **changes):
        """The welcome with a changed certificate, which the contact has signed, and a statement to match."""
        certificate = self.certificate._replace(**changes)
        create, claim = certificate.finding.room.create, certificate.claim
        statement = statement_bytes(create, claim, signed_vouch(create, claim, certificate.sender, self.contact_key))
        parts = [certificate_bytes(certificate, self.contact_key), statement, *self.parts[2:]]
        return welcome_bytes(parts, self.create_json)

    def with_items(self, items):
        transcript = Transcript([], [], [])
        transcript.items = items
        return self.forged(transcript=transcript)


class EachVector(unittest.TestCase):
    def each(self, *names):
        """The named vectors, or else all."""
        folders = [VECTORS / name for name in names] or sorted(VECTORS.iterdir())
        self.assertTrue(folders)
        return map(Vector, folders)

    def refuse(self, fault, vector, welcome=None, **changes):
        self.assertRaisesRegex(Refused, fault, vector.verify, welcome, **changes)


class Honest(EachVector):
    def test_the_cases(self):
        for vector in self.each():
            for case in vector.cases:
                expected = case["answer"] and {name: it for name, it in case["answer"].items() if name != "assumes"}
                self.assertEqual(vector.answer(case), expected)

    def test_the_welcome(self):
        for vector in self.each():
            joined, expected = vector.verify(), vector.cases[0]["answer"]
            self.assertEqual(joined.record.link.seal.hex(), expected["seal"])
            self.assertEqual(joined.finding.state_hash.hex(), expected["state_hash"])
            self.assertEqual((joined.witnesses, joined.is_stale), (vector.trust.witnesses, False))
            self.assertEqual(joined.entries[CREATE].id, joined.finding.room.create)

    def test_writing_gives_the_same_bytes(self):
        for vector in self.each():
            self.assertEqual(certificate_bytes(vector.certificate, vector.contact_key), vector.parts[0])
            vector.verify(vector.forged())

    def test_a_create_event_that_the_certificate_has_redacted(self):
        whole = {"type": "m.room.create", "content": {}, "origin": "example.org"}
        whole["hashes"] = usual_hashes(H(canonical(whole)))
        copy = Event(reference_hash(whole, 11), redacted(whole, 11), True)
        check_create_json(canonical(whole), copy, 11)
        self.assertRaises(Refused, check_create_json, canonical(whole | {"origin": "other.org"}), copy, 11)


class ChangedBytes(EachVector):
    def test_a_certificate_that_is_signed_again(self):
        for vector in self.each():
            original, sender, w = vector.files["join.cert"], vector.certificate.sender, Writer()
            write_signature(w, sender)
            for at, body in with_each_byte_changed(original[: -len(w.data)]):
                w = Writer()
                write_signature(w, sign(sender, vector.contact_key, FOR_CERTIFICATE, H(body)))
                self.assertIsNone(vector.answer(vector.cases[0], {"join.cert": body + w.data}), at)

    def test_a_welcome(self):
        """Only the create event's signatures and the list of residents are not proven."""
        for vector in self.each("v10", "v12"):
            original, honest = vector.files["welcome.bin"], vector.verify()
            start = original.index(vector.create_json)
            signatures = start + vector.create_json.index(b'"signatures":{') + len(b'"signatures":{')
            unproven = {*range(signatures, original.index(b"}}", signatures))}
            unproven |= {*range(start + len(vector.create_json), len(original))}
            for at, changed in with_each_byte_changed(original):
                if joined := or_none(vector.verify, changed):
                    self.assertIn(at, unproven)
                    self.assertEqual(joined._replace(residents=honest.residents), honest)

    def test_a_reply(self):
        """Only `behind` and `clock` are not signed."""
        for vector in self.each():
            witness, original = next(iter(vector.replies.items()))
            for at, changed in with_each_byte_changed(original):
                if or_none(verify_reply, changed, witness, vector.join["prev_events"], vector.trust.keys):
                    self.assertLess(at, original.index(b"RSC") - 1)


class Feed(unittest.TestCase):
    def setUp(self):
        files = {path.name: path.read_bytes() for path in (VECTORS.parent / "feed").iterdir()}
        self.trust = Trust(json.loads(files["keys.json"]), **json.loads(files["policy.json"]))
        self.finding = Certificate.verify_sender(files["join.cert"], self.trust.keys).finding
        self.join, self.updates = json.loads(files["join.json"]), [*feed_messages(files["feed.bin"])]

    def verify(self, update, **changes):
        given = {"feeder": CONTACT, "trust": self.trust, "base": sorted(self.join["prev_events"])}
        return verify_update(update, self.finding.room, **given | changes)

    def test_it_goes_on_from_the_joins_parents(self):
        heads, shown = sorted(self.join["prev_events"]), {}
        for update in self.updates:
            move, events = self.verify(update, base=heads)
            self.assertTrue(move.is_whole)
            heads = move.heads
            shown |= {it.id: it.json for it in events if (it.id, "shown") in move.added}
        self.assertIn("Welcome aboard", [it["content"].get("body") for it in shown.values()])
        self.assertIn(self.join["hashes"], [it["hashes"] for it in shown.values()])

    def test_an_update_with_each_byte_changed(self):
        """A copy's signatures are not proven, and a feeder can always withhold a copy."""
        move, events = self.verify(self.updates[0])
        self.assertTrue(events)
        for at, changed in with_each_byte_changed(self.updates[0]):
            if found := or_none(self.verify, changed):
                self.assertEqual(found[0], move, at)
                self.assertTrue(all(it.json in [honest.json for honest in events] for it in found[1]), at)

    def test_an_update_from_another_feeder_or_with_too_few_witnesses(self):
        self.assertRaisesRegex(Refused, "another room or sender", self.verify, self.updates[0], feeder=self.trust.witnesses[0])
        trust = self.trust._replace(witnesses=self.trust.witnesses[:1])
        self.assertRaisesRegex(Refused, "witnesses vouch", self.verify, self.updates[0], trust=trust)


class Forgeries(EachVector):
    def test_another_finding(self):
        for vector in self.each():
            finding = vector.certificate.finding
            for fault, change in [
                ("another state", {"state_hash": OTHER_HASH}),
                ("another state", {"entries": finding.entries + 1}),
                ("another verdict", {"verdict": REJECTED}),
                ("another verdict", {"events": vector.join["prev_events"][:1]}),
            ]:
                self.refuse(fault, vector, vector.forged(finding=finding._replace(**change)))

    def test_an_anchor_that_only_the_contact_signs(self):
        for vector in self.each():
            claim, (first, *others) = vector.certificate.claim, vector.certificate.claim.links
            for fault, change in [
                ("only 0 witnesses", {"roots": claim.roots._replace(state=OTHER_HASH)}),
                ("only 0 witnesses", {"roots": claim.roots._replace(closure=OTHER_HASH)}),
                ("only 0 witnesses", {"links": [first._replace(seal=OTHER_HASH), *others]}),
                ("not about the join's parents", {"links": others or [first._replace(id=OTHER_HASH)]}),
                ("not about the join's parents", {"links": [first], "roots": None}),
            ]:
                self.refuse(fault, vector, vector.forged(claim=claim._replace(**change)))

    def test_each_item_of_the_transcript_is_needed(self):
        for vector in self.each():
            items = vector.certificate.transcript.items
            for name in items:
                self.refuse("lacks", vector, vector.with_items({it: items[it] for it in items if it != name}))

    def test_an_item_that_is_not_read(self):
        for vector in self.each():
            leaf = StateLeaf(state_path(member("@nobody:example.org")), OTHER_HASH)
            items = vector.certificate.transcript.items | {("node", leaf.hash): leaf}
            self.refuse("more than is read", vector, vector.with_items(items))

    def test_a_changed_record(self):
        for vector in self.each():
            items = vector.certificate.transcript.items
            for record in vector.certificate.transcript.all("record"):
                for change in [{"accepted": False}, {"height": 99}, {"key": member(vector.join["sender"] + "x")}]:
                    forged = vector.with_items(items | {("record", record.id): record._replace(**change)})
                    self.refuse("known seal|not in the closure|lacks", vector, forged)

    def test_the_step(self):
        for vector in self.each():
            (step,) = vector.certificate.steps
            bad = step.signatures[0]._replace(value=bytes(64))
            self.refuse("not the newcomer's join", vector, vector.forged(steps=[], ancestor_path=[]))
            self.refuse("may have 1", vector, vector.forged(steps=[step, step]))
            self.refuse("other signatures", vector, vector.forged(steps=[step._replace(signatures=())]))
            forged = vector.forged(steps=[step._replace(signatures=(bad, *step.signatures[1:]))])
            self.refuse("on the join is not good", vector, forged)

    def test_a_true_welcome_for_something_else(self):
        for vector in self.each():
            self.refuse("not the newcomer's join", vector, join=vector.join | {"depth": 1})
            self.refuse("another room", vector, join=vector.join | {"room_id": "!other:example.org"})
            self.refuse("another room", vector, room_version=11)
            self.refuse("server that was asked", vector, contact=vector.trust.witnesses[0])

    def test_the_contacts_statement(self):
        for vector in self.each():
            own = Statement.parse(vector.parts[1])
            claim = own.claim._replace(roots=own.claim.roots._replace(entries=0))
            vouch = signed_vouch(own.create, claim, own.vouch.signature, vector.contact_key)
            for fault, statement in [
                ("server that was asked", vector.files["1.statement"]),
                ("is not the anchor", statement_bytes(own.create, claim, vouch)),
            ]:
                parts = [vector.parts[0], statement, *vector.parts[2:]]
                self.refuse(fault, vector, welcome_bytes(parts, vector.create_json))

    def test_the_contact_is_no_witness(self):
        for vector in self.each():
            witness = vector.trust.witnesses[0]
            replies = {witness: vector.replies[witness], CONTACT: vector.files["sender.reply"]}
            self.refuse("only 1 witnesses", vector, replies=replies, trust=vector.trust._replace(witnesses=[*replies]))

    def test_the_proof_of_another_entry(self):
        for vector in self.each():
            parts = [*vector.parts[:3], vector.parts[4], vector.parts[3], vector.parts[5]]
            self.refuse("outside the range", vector, welcome_bytes(parts, vector.create_json))

    def test_a_create_event_with_the_same_id_and_other_notaries(self):
        for vector in self.each():
            if vector.version < 11:
                create = json.loads(vector.create_json)
                other = create | {"content": create["content"] | {"org.roomstate.notaries": {}}}
                for forged in [other, redacted(create, vector.version)]:
                    self.assertEqual(redacted(forged, vector.version), redacted(create, vector.version))
                    self.refuse("not the room's", vector, welcome_bytes(vector.parts, canonical(forged)))
