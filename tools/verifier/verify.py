#!/usr/bin/env python3
"""A second verifier of roomstate's certificates, after docs/certificates.md. It needs PyNaCl.

It takes certificates on the `witnesses` basis that have no steps, and proofs of entries under
them. Its arguments and exit codes are those of `roomstate verify --json`. It does not enforce the
rules whose only purpose is that each message has one encoding, nor Matrix's limits on events.
"""

import argparse
import base64
import hashlib
import json
import sys
from collections import namedtuple
from pathlib import Path

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

WITNESSES, CHUNK = 2, 4
STATEMENT, CERTIFICATE = 0, 1
EMPTY = bytes(32)

TYPES = [
    "m.room.member", "m.room.message", "m.room.encrypted", "m.reaction", "m.room.create",
    "m.room.power_levels", "m.room.join_rules", "m.room.history_visibility", "m.room.redaction",
    "m.room.third_party_invite", "m.room.name", "m.room.topic", "m.room.avatar",
    "m.room.canonical_alias", "m.room.server_acl",
]
STARTS = [
    '{"displayname":"', '{"avatar_url":"mxc://', '{"join_authorised_via_users_server":"@',
    '{"body":"', '{"algorithm":"m.megolm.v1.aes-sha2","ciphertext":"', "{",
]
ENDS = [
    '","membership":"join"}', '"membership":"join"}', '","membership":"leave"}',
    '"membership":"leave"}', '"membership":"invite"}', '"membership":"ban"}',
    '"membership":"knock"}', '","msgtype":"m.text"}', "}",
]

Room = namedtuple("Room", "create version id")
Event = namedtuple("Event", "id json whole")
Roots = namedtuple("Roots", "state closure entries")
Record = namedtuple("Record", "id accepted before seal")
Claim = namedtuple("Claim", "links roots")
Signature = namedtuple("Signature", "server key_id bytes")


class Refused(Exception):
    pass


def require(holds, otherwise):
    if not holds:
        raise Refused(otherwise)


def sha256(data):
    return hashlib.sha256(data).digest()


def id_text(raw):
    return "$" + base64.urlsafe_b64encode(raw).decode().rstrip("=")


def uint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + uint(number >> 7)


def string(text):
    return uint(len(text.encode())) + text.encode()


class Reader:
    """Reads one message. `spelt` is what has been read, with every hash as its 32 bytes."""

    def __init__(self, data, kind):
        self.data, self.at, self.table, self.spelt = data, 0, [EMPTY], bytearray()
        require(self.take(6) == b"RSC\x01\x01" + bytes([kind]), "another format, rule set or kind")

    def take(self, length):
        require(self.at + length <= len(self.data), "cut short")
        taken = self.data[self.at : self.at + length]
        self.at += length
        self.spelt += taken
        return taken

    def byte(self):
        return self.take(1)[0]

    def flag(self):
        byte = self.byte()
        require(byte <= 1, "not a flag")
        return byte == 1

    def uint(self):
        number = 0
        for shift in range(0, 64, 7):
            byte = self.byte()
            number |= (byte & 127) << shift
            if byte < 128:
                require(number < 2**64 and (byte or not shift), "not a proper number")
                return number
        raise Refused("a number is too long")

    def str(self):
        return self.take(self.uint()).decode()

    def list(self, item):
        return [item() for _ in range(self.uint())]

    def hash(self):
        mark, back = len(self.spelt), self.uint()
        require(back <= len(self.table), "a reference leads before the table")
        value = self.table[-back] if back else self.implied(self.take(32))
        self.spelt[mark:] = value
        return value

    def implied(self, value):
        if value not in self.table:
            self.table.append(value)
        return value

    def link(self):
        return self.hash(), self.hash()

    def roots(self):
        return Roots(self.hash(), self.hash(), self.uint())

    def signature(self):
        return Signature(self.str(), self.str(), self.take(64))

    def claim(self):
        return Claim(self.list(self.link), self.roots()) if self.flag() else Claim([self.link()], None)

    def record(self):
        start = len(self.spelt)
        event, accepted, before = self.hash(), self.flag(), self.roots()
        if self.flag():
            self.str(), self.str()
        self.uint(), self.uint()
        for _ in ("power levels", "skip", "prev_events", "auth events"):
            self.list(self.link)
        return Record(event, accepted, before, self.implied(sha256(b"\x02\x01" + self.spelt[start:])))

    def finish(self):
        require(self.at == len(self.data), "bytes follow the end")


def canonical(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def redacted(event, version):
    """Matrix's redaction algorithm, for room versions 10 to 12."""
    updated, content = version >= 11, event["content"]
    kept = {
        "m.room.member": ["membership", "join_authorised_via_users_server"],
        "m.room.create": list(content) if updated else ["creator"],
        "m.room.join_rules": ["join_rule", "allow"],
        "m.room.power_levels": "ban events events_default kick redact state_default users users_default".split()
        + ["invite"] * updated,
        "m.room.history_visibility": ["history_visibility"],
        "m.room.redaction": ["redacts"] * updated,
    }.get(event["type"], [])
    left = {key: value for key, value in content.items() if key in kept}
    invite = content.get("third_party_invite")
    if updated and event["type"] == "m.room.member" and isinstance(invite, dict):
        left["third_party_invite"] = {key: value for key, value in invite.items() if key == "signed"}
    fields = "auth_events depth hashes origin_server_ts prev_events room_id sender state_key type".split()
    fields += [] if updated else ["membership", "origin", "prev_state"]
    return {key: value for key, value in event.items() if key in fields} | {"content": left}


def needs_whole(event, version):
    return (
        event["type"] in ("m.room.power_levels", "m.room.third_party_invite")
        or (event["type"] == "m.room.create" and version == 10)
        or (event["type"] == "m.room.member" and event["content"].get("membership") == "invite")
    )


def read_event(read, room):
    """An event without signatures."""
    event = {name: [id_text(it) for it in read.list(read.hash)] for name in ("prev_events", "auth_events")}
    form, affixes, event["sender"] = read.byte(), read.byte(), read.str()
    event["type"] = read.str() if form & 15 == 15 else TYPES[form & 15]
    if form & 0x30:
        event["state_key"] = read.str() if form & 0x30 == 0x30 else event["sender"] if form & 0x20 else ""
    event["content"] = json.loads(STARTS[affixes & 15] + read.str() + ENDS[affixes >> 4])
    zigzag, event["depth"] = read.uint(), read.uint()
    event["origin_server_ts"] = -(zigzag + 1) // 2 if zigzag % 2 else zigzag // 2
    if room.version < 12 or event["type"] != "m.room.create":
        event["room_id"] = room.id
    extra, hashes = (read.str(), read.str()) if form & 0x80 else ("", "")
    event = json.loads(extra or "{}") | event

    actual = sha256(canonical(event))
    if hashes:
        event["hashes"] = json.loads(hashes)
        claimed = base64.urlsafe_b64decode(event["hashes"]["sha256"] + "==")
    else:
        claimed = read.take(32) if form & 0x40 else actual
        event["hashes"] = {"sha256": base64.b64encode(claimed).decode().rstrip("=")}
    whole, left = claimed == actual, redacted(event, room.version)
    require(whole or event == left, "nothing vouches for some of an event")
    require(whole or not needs_whole(event, room.version), "an event needs to be whole")
    require(read.uint() == 0, "an event has a signature")
    return Event(read.implied(sha256(canonical(left))), event, whole)


def good_key(signature, purpose, digest, keys):
    """The public key under which the signature is good, or None."""
    text = keys.get(signature.server, {}).get(signature.key_id)
    if text is None:
        return None
    key, names = base64.b64decode(text + "=="), string(signature.server) + string(signature.key_id)
    try:
        VerifyKey(key).verify(b"roomstate\0" + bytes([purpose, 1]) + names + digest, signature.bytes)
    except BadSignatureError:
        return None
    return key


def statement_digest(create, claim):
    table = [EMPTY]

    def put(*hashes):
        out = b""
        for value in hashes:
            out += uint(len(table) - table.index(value)) if value in table else b"\0" + value
            table.extend([value] * (value not in table))
        return out

    out = put(create) + (b"\1" + uint(len(claim.links)) if claim.roots else b"\0")
    out += b"".join(put(*link) for link in claim.links)
    if claim.roots:
        out += put(claim.roots.state, claim.roots.closure) + uint(claim.roots.entries)
    return sha256(out)


def check_create(event, room):
    fields = event.json
    require(
        (event.id, fields["type"], fields.get("state_key")) == (room.create, "m.room.create", "")
        and not fields["prev_events"] + fields["auth_events"]
        and fields["content"].get("room_version") == str(room.version)
        and (room.version < 12 or room.id == "!" + id_text(room.create)[1:]),
        "the room does not begin with its create event",
    )


def vouching(digest, signatures, sender, sender_key, keys, policy):
    names, seen = [], [None, sender_key]
    for signature in signatures:
        if signature.server in set(policy["witnesses"]) - {sender, *names}:
            key = good_key(signature, STATEMENT, digest, keys)
            names += [signature.server] * (key not in seen)
            seen.append(key)
    require(len(names) >= policy["threshold"] >= 1, "too few witnesses vouch for it")
    return sorted(names)


def check_certificate(data, at, after, keys, policy):
    """The room and the answer."""
    read = Reader(data, WITNESSES)
    room = Room(read.hash(), read.byte(), read.str())
    status = read.byte()
    require(room.version in (10, 11, 12) and status <= 2, "an unknown room version or status")
    subject = read.list(read.hash) if status == 2 else [read.hash()]
    state_hash, entries = read.hash(), read.uint()
    asked = (False, [at]) if at else (True, sorted(set(after)))
    require((status == 2, [id_text(it) for it in subject]) == asked, "about another event")

    events, nodes = read.list(lambda: read_event(read, room)), read.uint()
    require(len(events) == 1 and nodes == 0, "this verifier takes no steps")
    records = read.list(read.record)
    citers, steps, trail, anchors = read.uint(), read.uint(), read.uint(), read.uint()
    require((citers, steps, trail, anchors) == (0, 0, 0, 1), "this verifier takes no steps")
    claim, signatures = read.claim(), read.list(read.signature)
    digest, sender = sha256(data[: read.at]), read.signature()
    read.finish()

    check_create(events[0], room)
    sender_key = good_key(sender, CERTIFICATE, digest, keys)
    require(sender_key, "the sender's signature is bad")
    if at:
        require(len(records) == 1 and records[0].id == subject[0], "the event's record is missing")
        require((records[0].id, records[0].seal) in claim.links, "the seal is not anchored")
        require(records[0].accepted == (status == 1), "the verdict is wrong")
        roots, answer = records[0].before, {"event_id": at, "status": ["rejected", "accepted"][status]}
    else:
        require(claim.roots and [link[0] for link in claim.links] == subject, "the heads are not anchored")
        roots, answer = claim.roots, {"heads": asked[1]}
    require((roots.state, roots.entries) == (state_hash, entries), "the state is wrong")
    digest = statement_digest(room.create, claim)
    witnesses = vouching(digest, signatures, sender.server, sender_key, keys, policy)
    answer |= {"state_hash": state_hash.hex(), "entries": entries}
    return room, answer | {"basis": "witnesses", "witnesses": witnesses}


def state_path(event_type, state_key):
    path = sha256(len(event_type.encode()).to_bytes(4, "big") + event_type.encode() + state_key.encode())
    return bytes([path[0] & 0x7F | (event_type == "m.room.member") << 7]) + path[1:]


def bits(path):
    return f"{int.from_bytes(path, 'big'):0256b}"


def check_entry(data, room, state_hash, event_type, state_key):
    read, path = Reader(data, CHUNK), state_path(event_type, state_key)
    siblings, below = read.list(read.hash), EMPTY
    answer = {"type": event_type, "state_key": state_key, "event_id": None}
    require(len(siblings) <= 256, "the proof is too deep")
    if read.flag():
        other, event_id = read.hash(), read.hash()
        require(other != path and bits(other).startswith(bits(path)[: len(siblings)]), "a leaf is out of place")
        below = sha256(b"\0" + other + event_id)
    elif read.flag():  # a list of none or one
        event = read_event(read, room)
        require((event.json["type"], event.json.get("state_key")) == (event_type, state_key), "another entry")
        below = sha256(b"\0" + path + event.id)
        answer |= {"event_id": id_text(event.id), "content": event.json["content"]}
        answer |= {} if event.whole else {"redacted": True}
    read.finish()
    for bit, sibling in reversed(list(zip(bits(path), siblings))):
        below = sha256(b"\1" + (sibling + below if bit == "1" else below + sibling))
    require(below == state_hash, "the proof leads to another root")
    return answer


def verify(arguments, read_file=lambda name: Path(name).read_bytes()):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file")
    parser.add_argument("--keys", required=True)
    parser.add_argument("--policy", required=True)
    place = parser.add_mutually_exclusive_group(required=True)
    place.add_argument("--at")
    place.add_argument("--after", nargs="+")
    parser.add_argument("--entry", nargs=3, action="append", default=[], metavar=("TYPE", "STATE_KEY", "FILE"))
    args = parser.parse_args(arguments)
    keys, policy = json.loads(read_file(args.keys)), json.loads(read_file(args.policy))
    try:
        room, answer = check_certificate(read_file(args.file), args.at, args.after, keys, policy)
        for event_type, state_key, name in args.entry:
            entry = check_entry(read_file(name), room, bytes.fromhex(answer["state_hash"]), event_type, state_key)
            answer.setdefault("proven", []).append(entry)
    except (ValueError, LookupError, TypeError, RecursionError) as error:
        raise Refused(f"malformed: {error}") from error
    return answer


if __name__ == "__main__":
    try:
        print(json.dumps(verify(sys.argv[1:])))
    except (Refused, OSError) as error:
        print(error, file=sys.stderr)
        sys.exit(1 if isinstance(error, Refused) else 2)
