"""Reading a certificate: "The finding" and "Certificates" in docs/protocol/msc.md."""

from typing import NamedTuple

from events import CREATE, Room, read_event, read_signed_event, require_redacted
from notation import WITNESSES, H, Reader, id_text, require, require_order
from records import Record
from statements import FOR_CERTIFICATE, Claim, Signature, Vouch
from tries import Branch, look_up, read_node, state_path

REJECTED, ACCEPTED, AFTER_HEADS = 0, 1, 2


class Finding(NamedTuple):
    room: Room
    verdict: int
    events: list  # the IDs as text: one event, or the heads
    state_hash: bytes
    entries: int

    @staticmethod
    def read(r):
        room, verdict = Room(r.hash(), r.byte(), r.str()), r.byte()
        require(6 <= room.version <= 12, "there is no such room version")
        require(verdict <= AFTER_HEADS, "there is no such finding")
        events = [id_text(it) for it in (r.list(r.hash, 16384) if verdict == AFTER_HEADS else [r.hash()])]
        require_order(events, "the finding's heads")
        return Finding(room, verdict, events, r.hash(), r.uint())

    def require_state(self, roots):
        require((self.state_hash, self.entries) == (roots.state, roots.entries), "the finding has another state")

    def require_record(self, record):
        verdict = ACCEPTED if record.accepted else REJECTED
        require((self.verdict, self.events) == (verdict, [id_text(record.id)]), "the finding has another verdict")
        self.require_state(record.roots)

    def require_resolution(self, claim):
        require(claim.resolves(self.events), "the anchor is not about the finding's heads")
        self.require_state(claim.roots)


def node_order(nodes):
    """The height and the hash of each node. Children must come before their parents."""
    heights = {}
    for node in nodes:
        children = node if isinstance(node, Branch) else ()
        heights[node.hash] = max((heights[child] + 1 for child in children if child in heights), default=0)
        yield heights[node.hash], node.hash


class Transcript:
    """Events, nodes and records, none of which is believed until it fits a hash. It notes what is read."""

    def __init__(self, events, nodes, records):
        self.items = {("event", it.id): it for it in events} | {("record", it.id): it for it in records}
        self.items |= {("node", it.hash): it for it in nodes}
        self.unread = set(self.items)

    @staticmethod
    def read(r, room):
        events = r.list(lambda: read_event(r, room))
        nodes = r.list(lambda: read_node(r))
        records = r.list(lambda: Record.read(r))
        require(r.uint() == 0, "the transcript has citers, which only a step through a merge needs")
        for event in events:
            require_redacted(event, room.version)
        require_order((id_text(it.id) for it in events), "the events")
        require_order((id_text(it.id) for it in records), "the records")
        require_order(node_order(nodes), "the nodes")
        places = {node.hash: place for place, node in enumerate(nodes)}
        for place, node in enumerate(nodes):
            children = node if isinstance(node, Branch) else ()
            require(all(places.get(child, -1) < place for child in children), "a node comes before its child")
        return Transcript(events, nodes, records)

    def get(self, kind, name):
        require((kind, name) in self.items, f"the transcript lacks a necessary {kind}")
        self.unread.discard((kind, name))
        return self.items[kind, name]

    def all(self, kind):
        return [item for (its_kind, _), item in self.items.items() if its_kind == kind]

    def leaf(self, root, path):
        return look_up(root, path, lambda node_hash: self.get("node", node_hash))

    def entry_id(self, state_hash, key):
        leaf = self.leaf(state_hash, state_path(key))
        return leaf and leaf.id

    def require_all_read(self):
        require(not self.unread, f"the transcript has more than is read: {sorted(kind for kind, _ in self.unread)}")


class Certificate(NamedTuple):
    """A certificate of kind 2 with one anchor."""

    finding: Finding
    transcript: Transcript
    steps: list
    ancestor_path: list
    claim: Claim  # the anchor's
    vouches: list  # the anchor's
    sender: Signature

    @staticmethod
    def verify_sender(data, keys):
        """Reads a certificate, and checks its sender's signature and its room. That proves nothing about the state."""
        r = Reader(data, WITNESSES, 256 << 20)
        finding = Finding.read(r)
        transcript = Transcript.read(r, finding.room)
        steps, ancestor_path = r.list(lambda: read_signed_event(r, finding.room), 1), r.list(r.hash)
        require(steps or not ancestor_path, "a certificate without steps has an ancestor path")
        require(r.uint() == 1, "there is not exactly one anchor")
        claim, vouches = Claim.read(r), r.list(lambda: Vouch.read(r), 256)
        digest, sender = H(data[: r.at]), Signature.read(r)
        r.end()
        require(sender.holds(keys, FOR_CERTIFICATE, digest), "the sender's signature is not good")
        check_create(transcript.get("event", finding.room.create), finding.room)
        return Certificate(finding, transcript, steps, ancestor_path, claim, vouches, sender)


def check_create(create, room):
    require(create.key == CREATE, "the room's first event is not a create event")
    require(not create.json["prev_events"] and not create.json["auth_events"], "the create event has parents")
    require(create.json["content"].get("room_version") == str(room.version), "the room has another version")
    require(room.version < 12 or room.id == "!" + id_text(room.create)[1:], "the room has another ID")
