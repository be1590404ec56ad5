"""For the tests: writes the messages that a lying contact would send, and makes small rooms with known keys."""

from contextlib import suppress

from certificates import ACCEPTED, Certificate, Finding, Transcript
from events import CREATE, ENDS, JOIN_RULES, POWER_LEVELS, STARTS, TYPES, Event, EventSignature, Room, canonical
from events import claimed_hash, member, needs_to_be_whole, redacted, reference_hash, server_of, usual_hashes
from nacl.signing import SigningKey
from notation import CHUNK, STATEMENT, WITNESSES, ZERO, H, Refused, Writer, id_bytes, id_text, unpadded
from records import Record, Roots
from rules import AUTHORISER
from statements import FOR_CERTIFICATE, FOR_STATEMENT, Claim, Signature, Trust, Vouch
from step import step_to_join
from tries import Branch, ClosureLeaf, StateLeaf, bits, closure_path, state_path, subtree_hash

KEY_ID, NOW = "ed25519:1", 1_800_000_000_000
SERVERS = ["contact", "w1", "w2", "w3", "new", "other"]
SIGNING_KEYS = {name: SigningKey(H(name.encode())) for name in SERVERS}
KEYS = {name: {KEY_ID: unpadded(bytes(key.verify_key))} for name, key in SIGNING_KEYS.items()}
TRUST = Trust(KEYS, ["w1", "w2", "w3"], 2)
CREATOR, USER = "@creator:contact", "@user:new"


def write_event(w, event):
    """Writes an event that has a numbered type, the usual `hashes` and no other fields."""
    it, content = event.json, canonical(event.json["content"]).decode()
    for name in ["prev_events", "auth_events"]:
        w.list([*map(id_bytes, it[name])], w.hash)
    start = next(n for n, text in enumerate(STARTS) if content.startswith(text))
    content = content.removeprefix(STARTS[start])
    end = next(n for n, text in enumerate(ENDS) if content.endswith(text))
    key_form = {None: 0x00, "": 0x10, it["sender"]: 0x20}.get(it.get("state_key"), 0x30)
    w.byte(TYPES.index(it["type"]) | key_form | event.mismatched << 6)
    w.byte(start | any(signature.key_start for signature in event.signatures) << 3 | end << 4)
    w.str(it["sender"])
    if key_form == 0x30:
        w.str(it["state_key"])
    w.str(content.removesuffix(ENDS[end]))
    w.uint(2 * it["origin_server_ts"])
    w.uint(it["depth"])
    if event.mismatched:
        w.put(claimed_hash(it["hashes"]))
    w.uint(len(event.signatures))
    for server, key_id, value, _ in event.signatures:
        name, is_foreign = key_id.removeprefix("ed25519:").encode(), server != server_of(it["sender"])
        w.uint(2 * len(name) + is_foreign)
        w.put(name)
        if is_foreign:
            w.str(server)
        w.put(value)
    w.put(b"".join(signature.key_start for signature in event.signatures))
    w.implied(event.id)


def write_nodes(w, nodes):
    by_hash = {node.hash: node for node in nodes}

    def height(node):
        children = node if isinstance(node, Branch) else ()
        return max((1 + height(by_hash[child]) for child in children if child in by_hash), default=0)

    w.uint(len(nodes))
    for node in sorted(nodes, key=lambda node: (height(node), node.hash)):
        if isinstance(node, ClosureLeaf):
            w.put(b"\x02" + node.path[:1]), w.hash(node.id), w.hash(node.seal), w.uint(node.count)
        else:
            w.byte(isinstance(node, StateLeaf)), w.hash(node[0]), w.hash(node[1])
        w.implied(node.hash)


def write_signature(w, signature):
    w.str(signature.server), w.str(signature.key_id), w.put(signature.value)


def write_vouch(w, vouch):
    w.uint(vouch.complete_until), w.uint(vouch.restrictions_until), write_signature(w, vouch.signature)


def sign(signer, key, purpose, digest):
    return signer._replace(value=key.sign(signer.covered(purpose, digest)).signature)


def certificate_bytes(certificate, key):
    def in_order(kind):
        return sorted(certificate.transcript.all(kind), key=lambda it: id_text(it.id))

    w, (room, verdict, (event_id,), state_hash, entries) = Writer(WITNESSES), certificate.finding
    w.hash(room.create), w.byte(room.version), w.str(room.id)
    w.byte(verdict), w.hash(id_bytes(event_id)), w.hash(state_hash), w.uint(entries)
    w.list(in_order("event"), lambda event: write_event(w, event))
    write_nodes(w, certificate.transcript.all("node"))
    w.list(in_order("record"), lambda record: (record.write(w), w.implied(record.link.seal)))
    w.uint(0)
    w.list(certificate.steps, lambda event: write_event(w, event))
    w.list(certificate.ancestor_path, w.hash)
    w.uint(1), certificate.claim.write(w), w.list(certificate.vouches, lambda vouch: write_vouch(w, vouch))
    write_signature(w, sign(certificate.sender, key, FOR_CERTIFICATE, H(w.data)))
    return w.data


def signed_vouch(create, claim, signer, key, until=NOW):
    vouch = Vouch(until, until, signer)
    return vouch._replace(signature=sign(signer, key, FOR_STATEMENT, vouch.digest(create, claim)))


def statement_bytes(create, claim, vouch):
    w = Writer(STATEMENT)
    w.hash(create), claim.write(w), write_vouch(w, vouch)
    return w.data


def reply_bytes(statement, clock=NOW):
    w = Writer()
    w.uint(0), w.uint(clock), w.byte(0), w.put(statement)
    return w.data


def welcome_bytes(parts, create_json):
    """`parts` are the certificate, the statement and the four proofs."""
    w = Writer()
    for part in parts:
        w.bytes(part)
    w.bytes(create_json), w.list([], w.str)
    return w.data


class SmallRoom:
    """A room without forks, whose witnesses sign whatever it holds. It applies no rules itself.

    The counts in its closure trie, and its records' depths and skips, are not the true ones. A join does not read them.
    """

    def __init__(self, version, **create_content):
        self.room = Room(ZERO, version, "!room:contact")
        self.events, self.records, self.state, self.nodes, self.last = {}, {}, {}, {}, []
        create_content |= {"room_version": str(version)} | ({"creator": CREATOR} if version < 11 else {})
        create = self.add(CREATE, create_content)
        self.room = Room(create, version, "!" + id_text(create)[1:] if version == 12 else self.room.id)

    def event(self, key, content, sender, auth=None, signers=()):
        """An event after the last. It cites the entries that the selection names, unless `auth` lists others."""
        if auth is None:
            keys = [*[CREATE] * (self.room.version < 12), POWER_LEVELS, member(sender)]
            keys += [JOIN_RULES] * (content.get("membership") == "join") + [key] * (key[0] == "m.room.member")
            keys += [member(content.get(AUTHORISER))] * (self.room.version >= 8)
            auth = [self.state[key] for key in dict.fromkeys(keys) if key in self.state]
        event = {"type": key[0], "state_key": key[1], "sender": sender, "content": content}
        event |= {"prev_events": [*map(id_text, self.last)], "auth_events": [*map(id_text, auth)]}
        event |= {"depth": len(self.events) + 1, "origin_server_ts": NOW}
        event |= {} if (key, self.room.version) == (CREATE, 12) else {"room_id": self.room.id}
        event["hashes"] = usual_hashes(H(canonical(event)))
        signed = canonical(redacted(event, self.room.version))
        signatures = [EventSignature(it, KEY_ID, SIGNING_KEYS[it].sign(signed).signature) for it in sorted(signers)]
        return Event(reference_hash(event, self.room.version), event, False, tuple(signatures))

    def add(self, key, content, sender=CREATOR, accepted=True):
        event = self.event(key, content, sender)
        cited = [*map(id_bytes, event.json["auth_events"]), *[self.room.create] * (self.room.version == 12)]
        cited = [self.records[it] for it in cited if it != ZERO]
        height = max((1 + record.height for record in cited), default=0) * accepted
        levels = next((it.link for it in cited if it.key == POWER_LEVELS and accepted), None)
        links = [self.records[it].link for it in self.last], [record.link for record in cited]
        self.records[event.id] = Record(event.id, accepted, self.roots(), key, height, 0, levels, None, *links)
        self.events[event.id], self.last = event, [event.id]
        self.state |= {key: event.id} if accepted else {}
        return event.id

    def roots(self):
        closure, pending = {}, [*self.state.values()]
        while pending:
            record = self.records[pending.pop()]
            if record.id not in closure:
                closure[record.id] = ClosureLeaf(closure_path(record.id, record.key), *record.link, 1)
                pending += [link.id for link in record.auth_events]
        state = [StateLeaf(state_path(key), event_id) for key, event_id in self.state.items()]
        return Roots(subtree_hash(state, 0, self.nodes), subtree_hash([*closure.values()], 0, self.nodes), len(state))

    def join(self, user=USER, auth=None, signers=None, **content):
        if signers is None:
            signers = {server_of(it) for it in [user, content.get(AUTHORISER)] if it}
        return self.event(member(user), {"membership": "join", **content}, user, auth, signers)

    def least(self, event):
        """The event as a certificate carries it."""
        if needs_to_be_whole(event.json, self.room.version):
            return event
        copy = redacted(event.json, self.room.version)
        return event._replace(json=copy, mismatched=copy != event.json)

    def certificate(self, join, ancestor_path=()):
        """Says that the join is accepted, whether or not it is. The transcript has what the step reads."""
        claim = Claim([self.records[it].link for it in self.last], self.roots())
        finding = Finding(self.room, ACCEPTED, [id_text(join.id)], claim.roots.state, claim.roots.entries)
        transcript = Transcript(map(self.least, self.events.values()), self.nodes.values(), self.records.values())
        sender = Signature("contact", KEY_ID, b"")
        certificate = Certificate(finding, transcript, [self.least(join)], [*ancestor_path], claim, [], sender)
        transcript.get("event", self.room.create)
        with suppress(Refused):
            step_to_join(certificate, KEYS)
        transcript.items = {name: it for name, it in transcript.items.items() if name not in transcript.unread}
        return certificate

    def statement(self, server, until=NOW, key_of=None):
        claim = Claim([self.records[it].link for it in self.last], self.roots())
        signer, key = Signature(server, KEY_ID, b""), SIGNING_KEYS[key_of or server]
        return statement_bytes(self.room.create, claim, signed_vouch(self.room.create, claim, signer, key, until))

    def entry_proof(self, key):
        w, path, siblings = Writer(CHUNK), state_path(key), []
        node = self.nodes[self.roots().state]
        while isinstance(node, Branch):
            side = int(bits(path)[len(siblings)])
            siblings.append(node[1 - side])
            node = self.nodes.get(node[side])
        w.list(siblings, w.hash)
        if node and node.path != path:
            w.byte(1), w.hash(node.path), w.hash(node.id)
        else:
            w.byte(0), w.list([self.events[node.id]] if node else [], lambda event: write_event(w, event))
        return w.data

    def welcome(self, certificate):
        keys = [CREATE, POWER_LEVELS, JOIN_RULES, certificate.steps[0].key]
        parts = [certificate_bytes(certificate, SIGNING_KEYS["contact"]), self.statement("contact")]
        return welcome_bytes([*parts, *map(self.entry_proof, keys)], canonical(self.events[self.room.create].json))
