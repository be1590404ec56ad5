"""What a newcomer checks: "Checking a welcome" in docs/protocol/msc.md."""

import json
from typing import NamedTuple

from certificates import Certificate, Finding
from events import CREATE, JOIN_RULES, POWER_LEVELS, canonical, claimed_hash, member, reference_hash
from notation import H, Reader, Refused, require
from records import Record
from statements import Statement, verify_reply, vouches_on
from step import step_to_join
from tries import verify_entry

STALE_AFTER = 30_000  # milliseconds


class Joined(NamedTuple):
    finding: Finding
    record: Record  # the join's
    witnesses: list
    is_stale: bool
    entries: dict  # the four proven entries, each an event or None
    residents: list  # nothing proves these


def fetched_statements(replies, heads, keys):
    """`replies` has each witness's response to the newcomer's own question. A bad one is passed over."""
    for witness, reply in replies.items():
        try:
            yield verify_reply(reply, witness, heads, keys)
        except Refused:
            continue


def template_statements(messages):
    for message in messages:
        try:
            yield Statement.parse(message)
        except Refused:
            continue


def check_create_json(text, create, version):
    """An ID covers only the redacted event. The JSON must be the certificate's copy, or fit its content hash."""
    try:
        event = {name: value for name, value in json.loads(text).items() if name not in ("signatures", "unsigned")}
        hashes = event.pop("hashes", None)
        is_copy = canonical(event | {"hashes": hashes}) == canonical(create.json)
        is_whole = hashes == create.json["hashes"] and H(canonical(event)) == claimed_hash(hashes)
        has_id = reference_hash(event | {"hashes": hashes}, version) == create.id
    except (ValueError, AttributeError, KeyError, TypeError, RecursionError):
        raise Refused("the welcome's create event is not an event") from None
    require(has_id and (is_copy or is_whole), "the welcome's create event is not the room's")


def verify_welcome(data, join, room_version, contact, trust, now, replies, from_template=()):
    """`join` is the newcomer's own event as JSON, and `now` its time in milliseconds."""
    r = Reader(data, limit=2 << 20)
    certificate, statement = Certificate.verify_sender(r.bytes(), trust.keys), Statement.parse(r.bytes())
    proofs = {key: r.bytes() for key in [CREATE, POWER_LEVELS, JOIN_RULES, member(join["sender"])]}
    create_json, residents = r.str(), r.list(r.str, 16)
    r.end()
    finding, claim, join_id = certificate.finding, certificate.claim, reference_hash(join, room_version)
    room = finding.room

    # 1. The subject.
    require((room.id, room.version) == (join["room_id"], room_version), "the welcome is for another room")
    require([step.id for step in certificate.steps] == [join_id], "the step is not the newcomer's join")

    # 2. The sender.
    require(certificate.sender.server == contact, "the certificate is not by the server that was asked")
    statement.require_from(contact, trust.keys)

    # 3. The anchor. Signatures inside it do not count.
    require((statement.create, statement.claim) == (room.create, claim), "the contact's statement is not the anchor")
    require(claim.resolves(join["prev_events"]), "the anchor is not about the join's parents")
    fetched = vouches_on(fetched_statements(replies, join["prev_events"], trust.keys), room.create, claim)
    supplied = vouches_on(template_statements(from_template), room.create, claim)
    supplied = [vouch for vouch in supplied if vouch.age("restrictions_until", now) < STALE_AFTER]
    counted = trust.uphold(room.create, claim, fetched + supplied, certificate.sender)

    # 4. The step, and 5. the finding.
    record = step_to_join(certificate, trust.keys)
    finding.require_record(record)
    certificate.transcript.require_all_read()

    # 6. The entries.
    entries = {key: verify_entry(proof, room, finding.state_hash, key) for key, proof in proofs.items()}
    check_create_json(create_json, certificate.transcript.get("event", room.create), room.version)

    is_stale = trust.age(counted, "restrictions_until", now) >= STALE_AFTER
    return Joined(finding, record, sorted(it.signature.server for it in counted), is_stale, entries, residents)
