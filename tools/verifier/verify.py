#!/usr/bin/env python3
"""Verifies a `witnesses` certificate that has no step, or one step to a join, and entry proofs under its state hash.

    verify.py CERT (--at ID | --after ID...) --keys FILE --policy FILE [--statements FILE...] [--entry TYPE KEY FILE]...

It follows docs/protocol/msc.md, and needs only PyNaCl. newcomer.py checks a whole welcome.
"""

import argparse
import json
import sys
from pathlib import Path

from certificates import AFTER_HEADS, Certificate
from notation import Refused, id_text, require
from statements import Statement, Trust, vouches_on
from step import step_to_join
from tries import verify_entry


def proven_record(certificate, keys):
    """The record of the one event that a certificate is about. Its anchor must be upheld."""
    if certificate.steps:
        return step_to_join(certificate, keys)
    require(certificate.claim.roots is None, "the anchor is not the event's seal")
    (link,) = certificate.claim.links
    record = certificate.transcript.get("record", link.id)
    require(record.link == link, "the record does not have the anchor's seal")
    return record


def verify_certificate(data, at, after, trust, statements):
    """Returns the finding, and the answer."""
    certificate = Certificate.verify_sender(data, trust.keys)
    finding, claim, create = certificate.finding, certificate.claim, certificate.finding.room.create
    question = (not at, [at] if at else sorted(set(after)))
    require((finding.verdict == AFTER_HEADS, finding.events) == question, "it answers another question")
    vouches = certificate.vouches + vouches_on(statements, create, claim)
    counted = trust.uphold(create, claim, vouches, certificate.sender)
    if at:
        record = proven_record(certificate, trust.keys)
        finding.require_record(record)
        status = "accepted" if record.accepted else "rejected"
        answer = {"event_id": at, "seal": record.link.seal.hex(), "status": status}
    else:
        require(not certificate.steps, "a certificate for heads has a step")
        finding.require_resolution(claim)
        answer = {"heads": finding.events}
    certificate.transcript.require_all_read()
    return finding, answer | {
        "basis": "witnesses",
        "witnesses": sorted(vouch.signature.server for vouch in counted),
        "sender": certificate.sender.server,
        "room_id": finding.room.id,
        "state_hash": finding.state_hash.hex(),
        "entries": finding.entries,
    }


def proven_entry(data, finding, key):
    entry = {"type": key[0], "state_key": key[1], "event_id": None}
    if event := verify_entry(data, finding.room, finding.state_hash, key):
        entry |= {"event_id": id_text(event.id), "content": event.json["content"]}
        entry |= {"redacted": True} if event.mismatched else {}
    return entry


def argument_parser():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("certificate")
    question = parser.add_mutually_exclusive_group(required=True)
    question.add_argument("--at", metavar="ID")
    question.add_argument("--after", metavar="ID", nargs="+")
    parser.add_argument("--keys", required=True)
    parser.add_argument("--policy", required=True)
    parser.add_argument("--statements", metavar="FILE", nargs="+", default=[])
    parser.add_argument("--entry", nargs=3, metavar=("TYPE", "KEY", "FILE"), action="append", default=[])
    return parser


PARSER = argument_parser()


def verify(arguments, read):
    """The answer of `roomstate verify --json`, less `assumes`. `read` gives the bytes of a named file."""
    args = PARSER.parse_args(arguments)
    policy = json.loads(read(args.policy))
    trust = Trust(json.loads(read(args.keys)), policy["witnesses"], policy["threshold"])
    if trust.threshold < 1:
        PARSER.error("the policy's threshold must be at least 1")

    statements = [Statement.parse(read(name)) for name in args.statements]
    finding, answer = verify_certificate(read(args.certificate), args.at, args.after, trust, statements)
    if args.entry:
        answer["proven"] = [proven_entry(read(file), finding, tuple(key)) for *key, file in args.entry]
    return answer


if __name__ == "__main__":
    try:
        print(json.dumps(verify(sys.argv[1:], lambda name: Path(name).read_bytes()), sort_keys=True))
    except Refused as fault:
        sys.exit(f"refused: {fault}")
    except (OSError, ValueError, KeyError) as error:
        print(f"cannot use your own files: {error!r}", file=sys.stderr)
        sys.exit(2)
