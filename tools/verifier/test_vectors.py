#!/usr/bin/env python3
"""Runs verify.py on the test vectors that it can take, and on each with any one byte changed.

It then runs the tests of joins, in test_joins.py and test_small_rooms.py.
"""

import base64
import json
import shlex
import unittest
from pathlib import Path

from nacl.signing import SigningKey
from notation import H, Refused
from verify import verify

VECTORS = Path(__file__).parents[2] / "docs" / "vectors"
WITHOUT_STEPS = ["witnesses-seal.cert", "witnesses-heads.cert", "too-few-witnesses.cert", "sender-as-witness.cert"]


def answer(arguments, files):
    try:
        return verify([*arguments, "--keys", "keys.json"], files.__getitem__)
    except Refused:
        return None


def signed_again(certificate, files):
    """What a lying sender would do, so that a change has to be caught by more than its signature."""
    names = b"\x0esender.example\x09ed25519:1"
    body = certificate[: -len(names) - 64]
    key = SigningKey(base64.b64decode(files["sender.key"].split()[2] + b"="))
    return body + names + key.sign(b"roomstate\x00\x01\x01" + names + H(body)).signature


def check_tampering(arguments, files):
    for name in (name for name in arguments if name.endswith((".cert", ".entry"))):
        original, is_signed = files[name], name.endswith(".cert")
        assert not is_signed or signed_again(original, files) == original
        for at, byte in enumerate(original):
            changed = original[:at] + bytes([byte ^ 1]) + original[at + 1 :]
            for forgery in {changed, signed_again(changed, files) if is_signed else changed} - {original}:
                assert answer(arguments, files | {name: forgery}) is None, (name, at)


passed = refused = 0
for folder in sorted(VECTORS.glob("v*")):
    files = {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}
    for case in map(json.loads, files["cases.jsonl"].splitlines()):
        arguments, expected = shlex.split(case["verify"]), case["answer"]
        if arguments[0] not in WITHOUT_STEPS or "--fraud-proofs" in arguments:
            continue
        found = answer(arguments, files)
        if expected is None:
            assert found is None, case
            refused += 1
        else:
            assert found and found.items() <= expected.items(), (case, found)
            check_tampering(arguments, files)
            passed += 1
assert passed and refused
print(f"{passed} vectors passed and {refused} were refused, as they should; so was every changed byte")

unittest.main(module=None, argv=[__file__, "test_joins", "test_small_rooms"])
