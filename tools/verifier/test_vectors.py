#!/usr/bin/env python3
"""Runs verify.py on the test vectors that it can take, and on each with any one byte changed."""

import json
import shlex
from pathlib import Path

from verify import Refused, verify

VECTORS = Path(__file__).parents[2] / "docs" / "vectors"
WITHOUT_STEPS = ["witnesses-seal.cert", "witnesses-heads.cert", "too-few-witnesses.cert", "sender-as-witness.cert"]


def answer(arguments, files):
    try:
        return verify([*arguments, "--keys", "keys.json"], files.__getitem__)
    except Refused:
        return None


def check_tampering(arguments, files):
    for name in (name for name in arguments if name.endswith((".cert", ".entry"))):
        for at in range(len(files[name])):
            changed = bytearray(files[name])
            changed[at] ^= 1
            assert answer(arguments, files | {name: bytes(changed)}) is None, (name, at)


passed = refused = 0
for folder in sorted(VECTORS.iterdir()):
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
