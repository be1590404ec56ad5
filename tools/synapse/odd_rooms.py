"""Prints tiny rooms that each end in odd PDUs, in the input format of `judge.py`.

The hostile rooms test the rules and the resolution; these test what comes before: JSON, shape,
limits, hashes, IDs and signatures. Some go through the spellings of power levels, and the join
rules, in which the older room versions differ. Synapse hashes and signs them, so that our code has no part in
making them. A PDU that Synapse cannot even parse has no valid signature.
"""

import hashlib
import itertools
import json

from signedjson.key import decode_signing_key_base64, encode_verify_key_base64
from synapse.api.room_versions import KNOWN_ROOM_VERSIONS
from synapse.crypto.event_signing import add_hashes, compute_event_signature
from synapse.events import make_event_from_dict
from unpaddedbase64 import encode_base64

ALICE, BOB = "@alice:a.test", "@bob:b.test"
ABSENT = object()
UNKNOWN_ID = "$" + "A" * 43
KEY = decode_signing_key_base64("ed25519", "1", encode_base64(hashlib.sha256(b"odd").digest()))
SERVERS = ["a.test", "b.test", "a.test:8448", "[::1]", "not a host", ""]
SERIALS = itertools.count(1000)
ODD_VALUES = [ABSENT, None, True, 1, "x", [], {}]


class Room:
    """A create event and its creator's join, to which the odd PDU is added."""

    def __init__(self, version: str, name: str):
        self.version, self.name = version, name
        self.room_version = KNOWN_ROOM_VERSIONS[version]
        # Keeps apart the IDs of PDUs that differ only in what redaction removes.
        self.serial = next(SERIALS)
        content = {"room_version": version, "creator": ALICE}
        self.create = event("m.room.create", "", content, [], [])
        if version != "12":
            self.create["room_id"] = f"!v{version}:a.test"

        create = self.parse(self.signed(self.create))
        self.create_id, self.room_id = create.event_id, create.room_id
        auth = [] if version == "12" else [create.event_id]
        self.join = event("m.room.member", ALICE, {"membership": "join"}, [create.event_id], auth)
        self.join["room_id"] = self.room_id
        self.join_id = self.id_of(self.signed(self.join))
        self.pdu = event("m.room.topic", "", {"topic": "t"}, [self.join_id], [*auth, self.join_id])
        self.pdu.update(room_id=self.room_id, origin_server_ts=self.serial)

    def parse(self, pdu: dict):
        return make_event_from_dict(pdu, self.room_version)

    def id_of(self, pdu: dict) -> str:
        return self.parse(pdu).event_id

    def padded(self, pdu: dict, size: int) -> str:
        with_padding = lambda length: dumps(self.signed(changed(pdu, padding="x" * length)))
        return with_padding(size - len(with_padding(0)))

    def signed(self, pdu: dict, servers=("a.test",), rehash=True) -> dict:
        pdu = {"signatures": {}, **pdu}
        try:
            if rehash:
                add_hashes(pdu)
            for server in servers:
                pdu["signatures"] = compute_event_signature(self.parse(pdu), server, KEY)
        except Exception:
            pass  # Synapse cannot parse it, and so cannot sign it.
        return pdu

    def under_levels(self, content: dict, attempts: list[tuple]) -> dict:
        """The room with these power levels, and each attempt as a child of theirs."""
        levels = self.signed(changed(self.pdu, type="m.room.power_levels", content=content))
        cited = [self.id_of(levels)]
        child = changed(self.pdu, prev_events=cited, auth_events=self.pdu["auth_events"] + cited)
        children = [
            self.signed(changed(child, type=kind, state_key=key, content=content, depth=depth))
            for depth, (kind, key, content) in enumerate(attempts)
        ]
        return self.ending_in(*map(dumps, [levels, *children]))

    def ending_in(self, *texts: str, alone=False) -> dict:
        before = [] if alone else [dumps(self.signed(pdu)) for pdu in (self.create, self.join)]
        keys = {
            server: {"ed25519:1": encode_verify_key_base64(KEY.verify_key)} for server in SERVERS
        }
        return {"name": self.name, "version": self.version, "keys": keys, "pdus": [*before, *texts]}


def event(event_type, state_key, content, prev_events, auth_events) -> dict:
    return {
        "type": event_type, "state_key": state_key, "sender": ALICE, "content": content,
        "prev_events": prev_events, "auth_events": auth_events, "depth": 1, "origin_server_ts": 1,
    }  # fmt: skip


def dumps(value) -> str:
    return json.dumps(value, separators=(",", ":"))


def changed(pdu: dict, **fields) -> dict:
    return {name: value for name, value in {**pdu, **fields}.items() if value is not ABSENT}


def label(fields: dict) -> str:
    texts = {name: "absent" if value is ABSENT else dumps(value) for name, value in fields.items()}
    brief = lambda text: text if len(text) < 90 else f"{text[:30]}...({len(text)})"
    return " ".join(f"{name}={brief(text)}" for name, text in texts.items())


def nested(depth: int):
    return json.loads("[" * depth + "]" * depth)


def signed_fields():
    """Top-level fields as their sender signs them."""
    for name in (
        "type state_key sender room_id content depth origin_server_ts prev_events auth_events "
        "origin membership prev_state redacts event_id age_ts outlier destinations replaces_state "
        "prev_content prev_state_events msc4354_sticky other"
    ).split():
        yield from ({name: value} for value in ODD_VALUES)
    for number in (-(2**53), -(2**53) + 1, -1, 0, 2**53 - 1, 2**53, 2**64, 1.0):
        yield from ({"depth": number}, {"origin_server_ts": number}, {"content": {"n": number}})
    for text in ("", "x" * 255, "x" * 256, "é" * 127, "é" * 128, "é" * 256, "\0", "\x7f\u2028😀"):
        yield from ({"type": text}, {"state_key": text}, {"content": {text: text}})
    for localpart in ("@", "", "alice", "@É", "@a b", "@\0", "@" + "x" * 247, "@" + "x" * 248):
        yield {"sender": f"{localpart}:a.test"}
    yield from ({"sender": f"@alice:{server}"} for server in SERVERS[1:])
    yield from ({"content": {"n": nested(depth)}} for depth in (100, 124, 125, 126, 127, 128, 200))
    for name in ("prev_events", "auth_events"):
        for ids in ([UNKNOWN_ID], ["$x:a.test"], [UNKNOWN_ID[:-1] + "B"], [1], [[UNKNOWN_ID, {}]]):
            yield {name: ids}
        yield from ({name: [f"${n:042}A" for n in range(count)]} for count in (10, 11, 20, 21))
    member = {"type": "m.room.member", "state_key": BOB}
    for value in ODD_VALUES:
        yield {**member, "content": changed({}, membership=value)}
        for invite in (value, changed({"a": 1}, signed=value)):
            yield {
                **member,
                "content": changed({"membership": "invite"}, third_party_invite=invite),
            }
    yield from ({"type": kind, "content": KEPT_KEYS} for kind in KEPT_TYPES)


# Redaction keeps some of these keys for some of these types, and so they decide the event ID.
KEPT_TYPES = [
    f"m.room.{name}"
    for name in "create member join_rules power_levels aliases history_visibility redaction".split()
]
KEPT_KEYS = dict.fromkeys(
    "creator membership join_rule allow ban events events_default invite kick redact state_default "
    "users users_default notifications aliases history_visibility redacts other".split(),
    "x",
)


def relayed_fields():
    """What a relay can change after the signing."""
    for name in ("unsigned", "signatures", "hashes", "event_id", "age_ts", "other"):
        yield from ({name: value} for value in ODD_VALUES)
    yield from ({"content": {}}, {"content": {"topic": "forged"}}, {"depth": 2})
    yield from (
        {"unsigned": {"n": 1.5}},
        {"unsigned": {"age": 1.5}},
        {"unsigned": {"n": "x" * 70000}},
    )


def signatures(good: str):
    for text in (
        good + "==",
        good + "=",
        good[:-1],
        " " + good,
        good[:-1] + chr(ord(good[-1]) + 1),
    ):
        yield {"a.test": {"ed25519:1": text}}
    yield {"a.test": {"ed25519:1": good.replace("+", "-").replace("/", "_")}}
    yield from ({"a.test": {"ed25519:2": good}}, {"b.test": {"ed25519:1": good}}, {"a.test": {}})
    for value in ODD_VALUES[1:]:
        yield {"a.test": {"ed25519:1": good, "ed25519:2": value}}
        yield {"a.test": {"ed25519:1": good, "other:1": value}}
        yield {"a.test": {"ed25519:1": good}, "b.test": value}


def hashes(good: str):
    for text in (
        good + "=",
        good[:-1],
        good[:-2],
        good.replace("+", "-").replace("/", "_"),
        "",
        "!",
    ):
        yield {"sha256": text}
    yield from ({}, {"sha512": good}, {"sha256": 1})
    yield from ({"sha256": good, "sha512": value} for value in ODD_VALUES[1:])


# Other spellings of `"n":0`, signed as that.
SPELLINGS = [
    '"n":-0', '"n":0.0', '"n":0e0', '"n":00', '"n":+0', '"n":NaN', '"n" :\t0', '"\\u006e":0',
    '"n":1,"n":0', '"n":0,"n":1', '"n":1.5,"n":0', '"n":0,', '"n":"\\ud800","n":0', '"n":"\\ud800"',
    '"n":"\\ud83d\\ude00"', '"n":"\t"', '"n":"\\x"', '"n":99999999999999999999,"n":0',
]  # fmt: skip


def create_fields(version: str):
    content = {"room_version": version, "creator": ALICE}
    for name in ("room_version", "creator", "m.federate", "additional_creators"):
        yield from ({"content": changed(content, **{name: value})} for value in ODD_VALUES)
    yield from (
        {"content": {**content, "room_version": other}} for other in ("1", "10", "12", "99")
    )
    for user in (
        "@b:b.test",
        "b",
        "@:b",
        "@b:",
        "@b:not a host",
        "@b:b:x",
        "@b:[::1]:1",
        "@É:é",
        1,
    ):
        yield {"content": {**content, "additional_creators": [user]}}
    yield from (
        {"content": {**content, "additional_creators": [f"@{'b' * n}:b"]}} for n in (252, 253)
    )
    yield from (
        {"room_id": room_id}
        for room_id in (f"!{version}:b.test", f"!{version}", f"{version}:a.test")
    )
    yield from ({"state_key": "x"}, {"state_key": ABSENT}, {"sender": BOB})


def with_one_event(version: str):
    for fields in signed_fields():
        room = Room(version, label(fields))
        sender = str(fields.get("sender", ALICE))
        servers = [sender.partition(":")[2]] if ":" in sender else ["a.test"]
        yield room.ending_in(dumps(room.signed(changed(room.pdu, **fields), servers)))
    for fields in relayed_fields():
        room = Room(version, "relayed " + label(fields))
        yield room.ending_in(dumps(changed(room.signed(room.pdu), **fields)))
    for index, shape in enumerate(signatures("GOOD+/A")):
        room = Room(version, label({"signatures": shape}))
        pdu = room.signed(room.pdu)
        odd = list(signatures(pdu["signatures"]["a.test"]["ed25519:1"]))[index]
        yield room.ending_in(dumps(changed(pdu, signatures=odd)))
    for index, shape in enumerate(hashes("GOOD+/A")):
        room = Room(version, label({"hashes": shape}))
        odd = list(hashes(room.signed(room.pdu)["hashes"]["sha256"]))[index]
        yield room.ending_in(dumps(room.signed(changed(room.pdu, hashes=odd), rehash=False)))
    for spelling in SPELLINGS:
        room = Room(version, "spelt " + spelling)
        text = dumps(room.signed(changed(room.pdu, content={"n": 0})))
        yield room.ending_in(text.replace('"n":0', spelling))
    for before, after in ((" ", "\n"), ("\ufeff", ""), ("", "x"), ("[", "]")):
        room = Room(version, label({"between": [before, after]}))
        yield room.ending_in(before + dumps(room.signed(room.pdu)) + after)
    for size in (65_522, 65_523, 65_536, 65_537):
        room = Room(version, f"{size} bytes")
        yield room.ending_in(room.padded(room.pdu, size))
    for name, cited in (
        ("prev_events", "join"),
        ("auth_events", "join"),
        ("auth_events", "create"),
    ):
        room = Room(version, f"{name} repeats the {cited} event")
        ids = [*room.pdu[name], getattr(room, f"{cited}_id")]
        yield room.ending_in(dumps(room.signed(changed(room.pdu, **{name: ids}))))
    for servers in (["a.test"], ["b.test"], ["a.test", "b.test"]):
        for content in (
            {"membership": "join", "join_authorised_via_users_server": BOB},
            {"membership": "leave", "join_authorised_via_users_server": BOB},
            {"membership": "invite", "third_party_invite": {"signed": {"token": "t"}}},
            {"membership": "invite", "third_party_invite": {}},
        ):
            room = Room(version, label({"signers": servers, "content": content}))
            pdu = changed(room.pdu, type="m.room.member", state_key=ALICE, content=content)
            yield room.ending_in(dumps(room.signed(pdu, servers)))


def with_several_events(version: str):
    """Where roomstate sets out to differ, and where the past decides what Synapse can take."""
    for state_key in ("", "x", ABSENT):
        room = Room(version, "a second create event, " + label({"state_key": state_key}))
        second = changed(room.create, origin_server_ts=room.serial, state_key=state_key)
        yield room.ending_in(dumps(room.signed(second)))

    room = Room(version, "an auth event from another room")
    foreign = changed(room.create, origin_server_ts=room.serial)
    foreign = room.signed(
        changed(foreign, room_id=ABSENT if version == "12" else f"!{version}f:a.test")
    )
    pdu = changed(room.pdu, auth_events=[*room.pdu["auth_events"], room.id_of(foreign)])
    yield room.ending_in(dumps(foreign), dumps(room.signed(pdu)))

    # The invite cites no power levels, so only the check against the state can reject it.
    room = Room(version, "an invite after redacted power levels")
    content = {"users": {} if version == "12" else {ALICE: 50}, "invite": 100}
    levels = room.signed(changed(room.pdu, type="m.room.power_levels", content=content))
    redacts = {"redacts": room.id_of(levels)}
    redaction = changed(
        room.pdu, type="m.room.redaction", state_key=ABSENT, content=redacts, **redacts
    )
    redaction = room.signed(changed(redaction, prev_events=[room.id_of(levels)]))
    invite = changed(
        room.pdu, type="m.room.member", state_key=BOB, content={"membership": "invite"}
    )
    invite = room.signed(changed(invite, prev_events=[room.id_of(redaction)]))
    yield room.ending_in(dumps(levels), dumps(redaction), dumps(invite))

    room = Room(version, "a redacted copy of power levels")
    levels = room.signed(changed(room.pdu, type="m.room.power_levels", content={"other": 1}))
    yield room.ending_in(dumps(changed(levels, content={})))

    for size in (65_459, 65_460):
        room = Room(version, f"{size} bytes that replace an entry")
        pdu = changed(
            room.pdu, type="m.room.member", state_key=ALICE, content={"membership": "join"}
        )
        yield room.ending_in(room.padded(pdu, size))


# Levels as a room before version 10 may write them, and some that only look like levels.
ODD_LEVELS = [
    None, True, False, [], {}, "", "x", "50", "+0_50", "-0", " 50\n", "\x1c50", "\x8550\u3000",
    "\u200b50", "5 0", "- 5", "5__0", "_5", "5.0", "5e1", "0x5", "5\0", "٥０", "⁵", "\U00011f55",
    "0" * 4300, "0" * 4301, "9" * 40, "-" + "9" * 40, str(-(2**63)),
]  # fmt: skip
ODD_SECTIONS = [None, True, 1, "", "x", [], ["x"], [0], [1], [-1], [True, 0], [[]], {"": 1}]


def odd_levels():
    for name in "ban kick invite redact users_default events_default state_default".split():
        yield from ({name: value} for value in (None, True, "x", "50", "9" * 40))
    yield from ({"users": {ALICE: 100, BOB: value}} for value in ODD_LEVELS)
    for name in ("events", "notifications"):
        yield from ({name: {"m.room.topic": value}} for value in (None, "x", "101", "100"))
    yield from ({name: it} for name in ("users", "events", "notifications") for it in ODD_SECTIONS)


def under_odd_levels(version: str):
    """Odd power levels as the room's first, under which one event of each kind is tried."""
    usual = {"users": {} if version == "12" else {ALICE: 100}}
    attempts = [
        ("m.room.topic", "", {}),
        ("m.room.message", ABSENT, {}),
        ("m.room.redaction", ABSENT, {}),
        ("m.room.third_party_invite", "token", {}),
        ("m.room.power_levels", "other", {"ban": "x"}),
        *(("m.room.member", ALICE, {"membership": it}) for it in ("join", "leave")),
        *(("m.room.member", BOB, {"membership": it}) for it in ("invite", "leave", "ban")),
        *(("m.room.power_levels", "", usual | it) for it in ({}, {"notifications": ""})),
    ]
    for fields in odd_levels():
        room = Room(version, "under the levels " + label(fields))
        yield room.under_levels(
            usual | fields, [*attempts, ("m.room.power_levels", "", usual | fields)]
        )
    room = Room(version, "changes to odd levels")
    changes = [("m.room.power_levels", "", usual | fields) for fields in odd_levels()]
    yield room.under_levels(usual, changes)
    # A list's elements name its levels, and those of [2, 0, 0] are too high for its sender.
    room, low = (
        Room(version, "changes to lists of levels"),
        {"users_default": 1, "state_default": 0},
    )
    lists = ([], [0], [2, 0, 0], [2, 0, 0, 0], [2, 0, 1], [0, 0, 2], [-1, 0, 2], "")
    changes = [("m.room.power_levels", "", low | {"notifications": it}) for it in lists]
    yield room.under_levels(low | {"notifications": [2, 0, 0]}, changes)


def with_each_join_rule(version: str):
    """Bob tries to get in. Which rules a version knows, and whether it reads an authoriser, differs."""
    for rule in ("public", "invite", "knock", "restricted", "knock_restricted"):
        room = Room(version, f"under the join rule {rule}")
        content = {"join_rule": rule, "allow": []}
        rules = room.signed(changed(room.pdu, type="m.room.join_rules", content=content))
        after = changed(room.pdu, type="m.room.member", prev_events=[room.id_of(rules)])
        alices = [*room.pdu["auth_events"], room.id_of(rules)]
        bobs = [cited for cited in alices if cited != room.join_id]
        vouched = {"membership": "join", "join_authorised_via_users_server": ALICE}
        pdus = []
        for user, content, auth, servers in (
            (ALICE, {"membership": "join"}, alices, ["a.test"]),
            (BOB, {"membership": "join"}, bobs, ["b.test"]),
            (BOB, {"membership": "knock"}, bobs, ["b.test"]),
            (BOB, vouched | {"join_authorised_via_users_server": 1}, bobs, ["b.test"]),
            (BOB, vouched, bobs, ["b.test"]),
            (BOB, vouched, bobs, ["b.test", "a.test"]),
            (BOB, vouched, alices, ["b.test", "a.test"]),
        ):
            pdu = changed(after, sender=user, state_key=user, content=content, auth_events=auth)
            pdus.append(room.signed(changed(pdu, depth=len(pdus)), servers))
        # This copy of a further join has lost its authoriser.
        last = room.signed(changed(pdu, depth=len(pdus)), servers)
        pdus.append(changed(last, content={"membership": "join"}))
        yield room.ending_in(*map(dumps, [rules, *pdus]))


def alone(version: str):
    for fields in create_fields(version):
        room = Room(version, "create " + label(fields))
        pdu = changed(room.create, origin_server_ts=room.serial)
        if "room_id" in pdu:
            pdu["room_id"] = f"!{room.serial}:a.test"
        pdu = changed(pdu, **fields)
        yield room.ending_in(dumps(room.signed(pdu, [pdu["sender"].partition(":")[2]])), alone=True)


if __name__ == "__main__":
    kinds = (with_one_event, with_several_events, under_odd_levels, with_each_join_rule, alone)
    for version, rooms in itertools.product(map(str, range(6, 13)), kinds):
        for room in rooms(version):
            print(json.dumps(room))
