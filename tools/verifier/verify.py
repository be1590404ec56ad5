#!/usr/bin/env python3
"""Verifies a `witnesses` certificate without steps, and entry proofs under its state hash.

    verify.py CERT (--at ID | --after ID...) --keys FILE --policy FILE [--entry TYPE KEY FILE]...

It follows "The format" in docs/protocol/certificates.md section by section, and needs only PyNaCl.
"""

import argparse
import base64
import hashlib
import json
import sys
from pathlib import Path
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey


class Refused(Exception):
    """Something is wrong with what the sender gave."""


def require(condition, fault):
    if not condition:
        raise Refused(fault)


# Notation

ZERO = bytes(32)
WITNESSES, CHUNK = 2, 4  # kinds
STATEMENT, CERTIFICATE = 0, 1  # purposes


def H(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def id_text(event_id):
    return "$" + base64.urlsafe_b64encode(event_id).decode().rstrip("=")


def in_order(items):
    return all(a < b for a, b in zip(items, items[1:]))


def put_uint(n):
    return bytes([n]) if n < 0x80 else bytes([n & 0x7F | 0x80]) + put_uint(n >> 7)


def put_str(text):
    return put_uint(len(text.encode())) + text.encode()


class Reader:
    """Reads one message. `read` logs its fields, each `hash` as a `Hash`, to be encoded anew."""

    class Hash(bytes):
        pass

    def __init__(self, data, kind, limit):
        require(len(data) <= limit, "the message is too long")
        require(data[:6] == b"RSC\x01\x01" + bytes([kind]), f"not a message of kind {kind}")
        self.data, self.at, self.read = data, 6, []
        self.table, self.known = [ZERO], {ZERO}

    def take(self, count):
        require(self.at + count <= len(self.data), "the message ends early")
        self.at += count
        self.read.append(self.data[self.at - count : self.at])
        return self.read[-1]

    def byte(self):
        return self.take(1)[0]

    def flag(self):
        value = self.byte()
        require(value <= 1, "a flag is neither 0 nor 1")
        return value == 1

    def uint(self):
        value = 0
        for shift in range(0, 64, 7):
            group = self.byte()
            value |= (group & 0x7F) << shift
            if group < 0x80:
                require(value < 2**64 and (group or not shift), "a number is not in its shortest form")
                return value
        raise Refused("a number is too long")

    def str(self, length=None):
        try:
            return self.take(self.uint() if length is None else length).decode()
        except UnicodeDecodeError:
            raise Refused("a text is not UTF-8") from None

    def list(self, item, most):
        count = self.uint()
        require(count <= most, f"a list has {count} items, and may have {most}")
        return [item() for _ in range(count)]

    def maybe(self, item):
        return item() if self.flag() else None

    def hash(self):
        start, back = len(self.read), self.uint()
        require(back <= len(self.table), "a hash is beyond the table")
        value = self.table[-back] if back else self.take(32)
        require(back or value not in self.known, "a hash is spelt out twice")
        self.read[start:] = [self.Hash(value)]
        return self.implied(value)

    def implied(self, value):
        if value not in self.known:
            self.known.add(value)
            self.table.append(value)
        return value

    def link(self):
        return self.hash(), self.hash()

    def signature(self):
        return self.str(), self.str(), self.take(64)

    def end(self):
        require(self.at == len(self.data), "bytes follow the end")


def with_fresh_table(fields):
    places, out = {ZERO: 0}, []
    for field in fields:
        if not isinstance(field, Reader.Hash):
            out.append(field)
        elif field in places:
            out.append(put_uint(len(places) - places[field]))
        else:
            places[field] = len(places)
            out.append(b"\x00" + field)
    return b"".join(out)


# Events

TYPES = """m.room.member m.room.message m.room.encrypted m.reaction m.room.create m.room.power_levels
    m.room.join_rules m.room.history_visibility m.room.redaction m.room.third_party_invite m.room.name
    m.room.topic m.room.avatar m.room.canonical_alias m.room.server_acl""".split()
STARTS = [
    '{"displayname":"',
    '{"avatar_url":"mxc://',
    '{"join_authorised_via_users_server":"@',
    '{"body":"',
    '{"algorithm":"m.megolm.v1.aes-sha2","ciphertext":"',
    "{",
]
ENDS = [
    '","membership":"join"}',
    '"membership":"join"}',
    '","membership":"leave"}',
    '"membership":"leave"}',
    '"membership":"invite"}',
    '"membership":"ban"}',
    '"membership":"knock"}',
    '","msgtype":"m.text"}',
    "}",
]
FIELDS = "auth_events content depth hashes origin_server_ts prev_events room_id sender state_key type".split()
NEVER_EXTRA = {*FIELDS, "signatures", "unsigned", "event_id", "age_ts", "destinations", "outlier"}
LEVELS = "ban events events_default kick redact state_default users users_default".split()


class Room(NamedTuple):
    create: bytes
    version: int
    id: str


class Event(NamedTuple):
    id: bytes
    json: dict
    mismatched: bool  # its content hash does not match: it is a redacted copy


def canonical(value):
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), sort_keys=True).encode()


def canonical_object(text):
    def integer(digits):
        require(abs(int(digits)) < 2**53, "an integer is too large for canonical JSON")
        return int(digits)

    def no_integer(_):
        raise Refused("canonical JSON has only integers")

    try:
        value = json.loads(text, parse_int=integer, parse_float=no_integer, parse_constant=no_integer)
        require(isinstance(value, dict) and canonical(value) == text.encode(), "not a canonical JSON object")
    except (ValueError, RecursionError):
        raise Refused("not JSON") from None
    return value


def redacted(event, version):
    """Matrix's redaction, as this room version has it."""

    def only(value, keys):
        return {key: value[key] for key in keys if key in value}

    new, whole = version >= 11, event["content"]
    kept = {
        "m.room.member": ["membership"] + ["join_authorised_via_users_server"] * (version >= 9),
        "m.room.create": list(whole) if new else ["creator"],
        "m.room.join_rules": ["join_rule"] + ["allow"] * (version >= 8),
        "m.room.power_levels": LEVELS + ["invite"] * new,
        "m.room.history_visibility": ["history_visibility"],
        "m.room.redaction": ["redacts"] * new,
    }
    content = only(whole, kept.get(event["type"], []))
    if new and event["type"] == "m.room.member" and isinstance(whole.get("third_party_invite"), dict):
        content["third_party_invite"] = only(whole["third_party_invite"], ["signed"])
    old = [] if new else ["membership", "origin", "prev_state"]
    return only(event, FIELDS + old) | {"content": content}


def needs_to_be_whole(event, version):
    memberships = ["invite"] + ["join"] * (version == 8)
    return (
        event["type"] in ("m.room.power_levels", "m.room.third_party_invite")
        or (event["type"] == "m.room.member" and event["content"].get("membership") in memberships)
        or (event["type"] == "m.room.create" and version <= 10)
    )


def usual_hashes(content_hash):
    return {"sha256": base64.b64encode(content_hash).decode().rstrip("=")}


def claimed_hash(hashes):
    require(all(isinstance(text, str) for text in hashes.values()), "`hashes` are not all strings")
    try:
        text = hashes["sha256"]
        return base64.urlsafe_b64decode(text + "=" * (-len(text) % 4))
    except (KeyError, ValueError):
        raise Refused("`hashes` has no SHA-256 in base64") from None


def read_body(r, form, affixes):
    """The fields of a body up to its depth."""
    event = {"sender": r.str()}
    if form & 0x0F == 15:
        event["type"] = r.str()
        require(event["type"] not in TYPES, "a type is spelt out that has a number")
    else:
        event["type"] = TYPES[form & 0x0F]
    if form & 0x30 == 0x30:
        event["state_key"] = r.str()
        require(event["state_key"] not in ("", event["sender"]), "a state key is spelt out that has a form")
    elif form & 0x30:
        event["state_key"] = "" if form & 0x30 == 0x10 else event["sender"]

    start, end = affixes & 0x0F, affixes >> 4
    require(start < len(STARTS) and end < len(ENDS), "no such start or end of a content")
    rest = r.str() + ENDS[end]
    content = STARTS[start] + rest
    first = not content.startswith(tuple(STARTS[:start])) and not rest.endswith(tuple(ENDS[:end]))
    require(first, "an earlier start or end fits the content")
    event["content"] = canonical_object(content)

    zigzag = r.uint()
    event["origin_server_ts"] = -(zigzag + 1) // 2 if zigzag & 1 else zigzag // 2
    event["depth"] = r.uint()
    require(abs(event["origin_server_ts"]) < 2**53 and event["depth"] < 2**53, "a number is too large")
    return event


def read_event(r, room):
    """An event without signatures. Its ID is computed, never read."""
    prev_events, auth_events = r.list(r.hash, 20), r.list(r.hash, 10)
    form = r.byte()
    event = read_body(r, form, r.byte())
    event["prev_events"] = [id_text(parent) for parent in prev_events]
    event["auth_events"] = [id_text(parent) for parent in auth_events]
    if not (room.version == 12 and event["type"] == "m.room.create" and event.get("state_key") == ""):
        event["room_id"] = room.id

    extra, hashes = (r.str(), r.str()) if form & 0x80 else ("", "")
    require(extra or hashes or not form & 0x80, "`extra` and `hashes` are both empty")
    if extra:
        extra = canonical_object(extra)
        require(extra and not extra.keys() & NEVER_EXTRA, "`extra` is not extra")
        event |= extra

    mismatched, content_hash = bool(form & 0x40), H(canonical(event))
    if hashes:
        event["hashes"] = canonical_object(hashes)
    else:
        event["hashes"] = usual_hashes(r.take(32) if mismatched else content_hash)
    require(mismatched == (claimed_hash(event["hashes"]) != content_hash), "wrongly marked as (not) whole")
    require(r.uint() == 0, "an event has signatures")

    if mismatched:
        require(event == redacted(event, room.version), "a copy is neither whole nor redacted")
        require(not needs_to_be_whole(event, room.version), "an event is redacted that needs to be whole")
    require(len(canonical(event)) <= 65536, "an event is too large")
    return Event(r.implied(H(canonical(redacted(event, room.version)))), event, mismatched)


# Certificates


class Record(NamedTuple):
    link: tuple
    accepted: bool
    state: tuple  # its hash, and the number of its entries


class Anchor(NamedTuple):
    links: list
    state: tuple | None  # only if the claim is a resolution
    statement: bytes  # encoded with a fresh table
    signatures: list  # each with the encoding of its two times


def read_roots(r):
    state_hash, _closure, entries = r.hash(), r.hash(), r.uint()
    return state_hash, entries


def read_record(r):
    start = len(r.read)
    event_id, accepted, state = r.hash(), r.flag(), read_roots(r)
    r.maybe(lambda: (r.str(), r.str()))
    r.uint(), r.uint(), r.maybe(r.link), r.maybe(r.link), r.list(r.link, 20), r.list(r.link, 11)
    return Record((event_id, r.implied(H(b"\x02\x01", *r.read[start:]))), accepted, state)


def read_anchor(r, room):
    start = len(r.read)
    links, state = (r.list(r.link, 16384), read_roots(r)) if r.flag() else ([r.link()], None)
    statement = with_fresh_table([Reader.Hash(room.create), *r.read[start:]])
    signatures = r.list(lambda: (put_uint(r.uint()) + put_uint(r.uint()), r.signature()), 256)
    return Anchor(links, state, statement, signatures)


def public_key(keys, signature):
    text = keys.get(signature[0], {}).get(signature[1])
    return text and base64.b64decode(text + "==")


def is_good(signature, key, purpose, digest):
    server, key_id, value = signature
    message = b"roomstate\x00" + bytes([purpose, 1]) + put_str(server) + put_str(key_id) + digest
    try:
        VerifyKey(key).verify(message, value)
    except BadSignatureError:
        return False
    return True


def witnesses_of(anchor, sender, keys, policy):
    """Those who vouch for an anchor. No name or key counts twice, and the sender's not at all."""
    tried, used, good = {sender[0]}, {public_key(keys, sender)}, []
    for times, signature in anchor.signatures:
        name, key = signature[0], public_key(keys, signature)
        if name in policy["witnesses"] and name not in tried and key:
            tried.add(name)
            if key not in used and is_good(signature, key, STATEMENT, H(anchor.statement, times)):
                used.add(key)
                good.append(name)
    require(len(good) >= policy["threshold"], f"only {len(good)} witnesses vouch")
    return sorted(good)


def check_create(create, room):
    event = create.json
    require(create.id == room.create, "the create event is not the room's")
    require((event["type"], event.get("state_key")) == ("m.room.create", ""), "not a create event")
    require(not event["prev_events"] and not event["auth_events"], "the create event has parents")
    require(event["content"].get("room_version") == str(room.version), "the room has another version")
    require(room.version < 12 or room.id == "!" + id_text(room.create)[1:], "the room has another ID")


def verify_certificate(data, at, after, keys, policy):
    """Returns the room, the state hash and the answer."""
    r = Reader(data, WITNESSES, 256 << 20)
    room = Room(r.hash(), r.byte(), r.str())
    require(6 <= room.version <= 12, "no such room version")
    verdict = r.byte()
    require(verdict <= 2, "no such finding")
    places = r.list(r.hash, 16384) if verdict == 2 else [r.hash()]
    state = r.hash(), r.uint()
    names = [id_text(place) for place in places]
    require((verdict == 2, names) == (not at, [at] if at else sorted(set(after))), "it answers another question")

    def no(what):
        require(r.uint() == 0, f"it has {what}, which this verifier does not take")

    events = r.list(lambda: read_event(r, room), 1)
    no("nodes")
    records = r.list(lambda: read_record(r), 1)
    no("citers"), no("steps"), no("ancestor_path")
    anchors = r.list(lambda: read_anchor(r, room), 1)
    digest, sender = H(data[: r.at]), r.signature()
    r.end()

    key = public_key(keys, sender)
    require(key and is_good(sender, key, CERTIFICATE, digest), "the sender's signature is not good")
    require(events and anchors, "the create event or the anchor is missing")
    check_create(events[0], room)
    anchor = anchors[0]
    require([event_id for event_id, _ in anchor.links] == places, "the anchor is about other events")
    if at:
        require(anchor.state is None, "the anchor is not the event's seal")
        require([record.link for record in records] == anchor.links, "the record does not open")
        require((records[0].accepted, records[0].state) == (verdict == 1, state), "the record says otherwise")
        answer = {"event_id": at, "seal": anchor.links[0][1].hex(), "status": "accepted" if verdict else "rejected"}
    else:
        require(not records and anchor.state == state, "the anchor says otherwise")
        answer = {"heads": names}
    answer |= {"basis": "witnesses", "witnesses": witnesses_of(anchor, sender, keys, policy), "sender": sender[0]}
    return room, state[0], answer | {"room_id": room.id, "state_hash": state[0].hex(), "entries": state[1]}


# Entry proofs


def state_path(event_type, state_key):
    name = event_type.encode()
    digest = H(len(name).to_bytes(4, "big"), name, state_key.encode())
    return bytes([digest[0] & 0x7F | (event_type == "m.room.member") << 7]) + digest[1:]


def first_bits(path, count):
    return int.from_bytes(path, "big") >> (256 - count)


def verify_entry(data, room, state_hash, event_type, state_key):
    r, path = Reader(data, CHUNK, 4 << 20), state_path(event_type, state_key)
    siblings = r.list(r.hash, 256)
    entry, node = {"type": event_type, "state_key": state_key, "event_id": None}, ZERO
    if r.flag():
        other, event_id = r.hash(), r.hash()
        require(other != path, "the other leaf is the entry itself")
        require(first_bits(other, len(siblings)) == first_bits(path, len(siblings)), "the other leaf is elsewhere")
        node = H(b"\x00", other, event_id)
    else:
        for event in r.list(lambda: read_event(r, room), 1):
            require((event.json["type"], event.json.get("state_key")) == (event_type, state_key), "another entry")
            entry |= {"event_id": id_text(event.id), "content": event.json["content"]}
            entry |= {"redacted": True} if event.mismatched else {}
            node = H(b"\x00", path, event.id)
    r.end()

    for depth in reversed(range(len(siblings))):
        is_right = first_bits(path, depth + 1) & 1
        node = H(b"\x01", siblings[depth], node) if is_right else H(b"\x01", node, siblings[depth])
    require(node == state_hash, "the proof does not lead to the state hash")
    return entry


def verify(arguments, read):
    """The answer of `roomstate verify --json`, less `assumes`. `read` gives the bytes of a named file."""
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("certificate")
    question = parser.add_mutually_exclusive_group(required=True)
    question.add_argument("--at", metavar="ID")
    question.add_argument("--after", metavar="ID", nargs="+")
    parser.add_argument("--keys", required=True)
    parser.add_argument("--policy", required=True)
    parser.add_argument("--entry", nargs=3, metavar=("TYPE", "KEY", "FILE"), action="append", default=[])
    args = parser.parse_args(arguments)
    keys, policy = json.loads(read(args.keys)), json.loads(read(args.policy))
    if policy["threshold"] < 1:
        parser.error("the policy's threshold must be at least 1")

    room, state_hash, answer = verify_certificate(read(args.certificate), args.at, args.after, keys, policy)
    if args.entry:
        answer["proven"] = [verify_entry(read(file), room, state_hash, *key) for *key, file in args.entry]
    return answer


if __name__ == "__main__":
    try:
        print(json.dumps(verify(sys.argv[1:], lambda name: Path(name).read_bytes()), sort_keys=True))
    except Refused as fault:
        sys.exit(f"refused: {fault}")
    except (OSError, ValueError, KeyError) as error:
        print(f"cannot use your own files: {error!r}", file=sys.stderr)
        sys.exit(2)
