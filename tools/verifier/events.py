"""Packed events, their IDs and their hashes: "Events" in docs/protocol/msc.md."""

import base64
import json
from typing import NamedTuple

from notation import H, Refused, id_text, require, require_order, unpadded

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
CREATE, POWER_LEVELS, JOIN_RULES = ("m.room.create", ""), ("m.room.power_levels", ""), ("m.room.join_rules", "")


class Room(NamedTuple):
    create: bytes
    version: int
    id: str


class Event(NamedTuple):
    id: bytes
    json: dict
    mismatched: bool  # its content hash does not match: it is a redacted copy
    signatures: tuple = ()

    @property
    def key(self):
        """The type and the state key, or None if this is not a state event."""
        return (self.json["type"], self.json["state_key"]) if "state_key" in self.json else None


class EventSignature(NamedTuple):
    server: str
    key_id: str
    value: bytes
    key_start: bytes = b""  # only a key that starts so is tried


def member(user):
    return "m.room.member", user


def server_of(user):
    return user.partition(":")[2]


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


def reference_hash(event, version):
    return H(canonical(redacted(event, version)))


def needs_to_be_whole(event, version):
    memberships = ["invite"] + ["join"] * (version == 8)
    return (
        event["type"] in ("m.room.power_levels", "m.room.third_party_invite")
        or (event["type"] == "m.room.member" and event["content"].get("membership") in memberships)
        or (event["type"] == "m.room.create" and version <= 10)
    )


def usual_hashes(content_hash):
    return {"sha256": unpadded(content_hash)}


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

    start, end = affixes & 0x07, affixes >> 4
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


def read_signatures(r, sender, has_key_starts):
    def read_one():
        tag = r.uint()
        key_id = "ed25519:" + r.str(tag // 2)
        server = r.str() if tag & 1 else server_of(sender)
        require(not tag & 1 or server != server_of(sender), "the sender's server is spelt out")
        return EventSignature(server, key_id, r.take(64))

    signatures = r.list(read_one)
    require_order((signature[:2] for signature in signatures), "an event's signatures")
    if has_key_starts:
        starts = [r.take(4) for _ in signatures]
        require(any(map(any, starts)), "an event says that it names keys, and names none")
        signatures = [it._replace(key_start=start if any(start) else b"") for it, start in zip(signatures, starts)]
    return tuple(signatures)


def nesting(value):
    """How many objects and arrays lie inside one another."""
    depth, level = 0, [value]
    while level := [it for it in level if isinstance(it, (dict, list))]:
        depth += 1
        level = [inner for it in level for inner in (it.values() if isinstance(it, dict) else it)]
    return depth


def read_signed_event(r, room):
    """An event's ID is computed, never read."""
    prev_events, auth_events = r.list(r.hash, 20), r.list(r.hash, 9 if room.version == 12 else 10)
    require(len(set(prev_events)) == len(prev_events), "an event has a parent twice")
    require(room.version < 12 or room.create not in auth_events, "an event cites the create event, which is implied")
    form, affixes = r.byte(), r.byte()
    event = read_body(r, form, affixes)
    event["prev_events"] = [id_text(parent) for parent in prev_events]
    event["auth_events"] = [id_text(parent) for parent in auth_events]
    if not (room.version == 12 and (event["type"], event.get("state_key")) == CREATE):
        event["room_id"] = room.id

    extra, hashes = (r.str(), r.str()) if form & 0x80 else ("", "")
    require(extra or hashes or not form & 0x80, "`extra` and `hashes` are both empty")
    if extra:
        extra = canonical_object(extra)
        require(extra and not extra.keys() & NEVER_EXTRA, "`extra` is not extra")
        event |= extra
    names = [event.get(name, "") for name in ["room_id", "sender", "state_key", "type"]]
    require(all(len(name) <= 255 for name in names), "a name in an event has too many characters")
    require(room.version < 11 or all(len(name.encode()) <= 255 for name in names), "a name in an event has too many bytes")
    require(nesting(event) <= 127, "an event is nested too deeply")

    mismatched, content_hash = bool(form & 0x40), H(canonical(event))
    if hashes:
        event["hashes"] = canonical_object(hashes)
        claimed = claimed_hash(event["hashes"])
        require(len(claimed) != 32 or event["hashes"] != usual_hashes(claimed), "the usual `hashes` are spelt out")
    else:
        event["hashes"] = usual_hashes(r.take(32) if mismatched else content_hash)
    require(mismatched == (claimed_hash(event["hashes"]) != content_hash), "wrongly marked as (not) whole")
    signatures = read_signatures(r, event["sender"], affixes & 0x08)

    if mismatched:
        require(event == redacted(event, room.version), "a copy is neither whole nor redacted")
        require(not needs_to_be_whole(event, room.version), "an event is redacted that needs to be whole")
    signers = [event["sender"]]
    if room.version >= 8 and event["type"] == "m.room.member" and event["content"].get("membership") == "join":
        signers.append(event["content"].get("join_authorised_via_users_server"))
    servers = [server_of(user) for user in signers if isinstance(user, str) and ":" in user]
    require(all(len(server.encode()) <= 1020 for server in servers), "a signer's name is too long")
    shortest_signatures = {server: {"ed25519:": unpadded(bytes(64))} for server in servers}
    require(len(canonical(event | {"signatures": shortest_signatures})) <= 65536, "an event is too large")
    return Event(r.implied(reference_hash(event, room.version)), event, mismatched, signatures)


def read_event(r, room):
    event = read_signed_event(r, room)
    require(not event.signatures, "an event has signatures")
    return event


def require_redacted(event, version):
    """A certificate has no more of an event than the rules can read."""
    is_least = needs_to_be_whole(event.json, version) or event.json == redacted(event.json, version)
    require(is_least, "an event is whole that should be redacted")
