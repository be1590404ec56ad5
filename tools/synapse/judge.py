"""Prints Synapse's verdict on each event of a room, and the state before it.

Reads one room a line from standard input, with its PDUs as JSON texts, ancestors first:

    {"version": "10", "keys": {"server": {"ed25519:id": "base64"}}, "pdus": ["{...}", ...]}

Answers each with one line, a list with an entry for each PDU:

    [{"outcome": "accepted", "id": "$...", "whole": true, "state": ["$...", ...]}, ...]

    accepted, rejected   Synapse's verdict
    raised               its rules raised some other error instead of deciding
    raised_in_merge      they did so while it resolved the state before the event
    failed               that resolution failed for another reason
    unstorable           its database cannot hold the event
    waiting              it lacks an ancestor
    malformed, unsigned  it drops this copy: for its shape or size, or for its signatures

`roomstate-lab judge` runs one such process for each core.
"""

import json
import sys
import tempfile
from pathlib import Path

from homeserver import Homeserver
from twisted.internet import task


async def main(_reactor, directory: Path):
    homeserver = Homeserver(directory)
    for line in sys.stdin.buffer:
        room = json.loads(line)
        await homeserver.trust(room["keys"])
        answers = [await homeserver.receive(pdu, room["version"]) for pdu in room["pdus"]]
        print(json.dumps(answers), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        task.react(main, [Path(scratch)])
