#!/usr/bin/env python3
"""Holds /openapi.json against running servers: a validator, a generated client, and Schemathesis.

    python3 -m venv target/openapi && target/openapi/bin/pip install -r tools/openapi/requirements.txt
    target/openapi/bin/python tools/openapi/check.py target/debug/roomstate

Further arguments go to Schemathesis, such as `--seed 2 --max-examples 500`. It uses the loopback ports
18001 to 18003 and 18441 to 18443.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, chdir, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.request import Request, urlopen

from openapi_spec_validator import OpenAPIV31SpecValidator

HERE = Path(__file__).resolve().parent
TOOLS = Path(sys.executable).parent
TOKEN = "the-token-of-this-test"
PATIENCE_S = 300


@dataclass
class Server:
    number: int

    def __post_init__(self):
        self.name = f"127.0.0.1:1844{self.number}"
        self.api = f"http://127.0.0.1:1800{self.number}"
        self.user = f"@user:{self.name}"

    def start(self, roomstate, stack, *flags):
        command = [roomstate, "serve", "--trial", "--name", self.name, "--listen", self.name, *flags]
        command += ["--api-listen", self.api.removeprefix("http://"), "--data", f"data{self.number}"]
        command += ["--notary", RESIDENT.name, "--set", f"api_token={TOKEN}", "--set", "log.level=error"]
        self.process = stack.enter_context(subprocess.Popen(command))
        stack.callback(self.process.kill)

    def wait_until_ready(self):
        deadline = time.monotonic() + PATIENCE_S
        while self.process.poll() is None and time.monotonic() < deadline:
            with suppress(OSError):
                return urlopen(f"{self.api}/ready").close()
            time.sleep(0.1)
        sys.exit(f"{self.name} did not become ready")


RESIDENT, WITNESS, MEMBER = Server(1), Server(2), Server(3)


def validate():
    request = Request(f"{RESIDENT.api}/openapi.json", headers={"Authorization": f"Bearer {TOKEN}"})
    Path("openapi.json").write_bytes(urlopen(request).read())
    OpenAPIV31SpecValidator(json.loads(Path("openapi.json").read_text())).validate()
    print("The document is valid OpenAPI 3.1.", flush=True)


def generate_client():
    """Any warning, such as for an endpoint that the generator has to leave out, is a failure."""
    options = ["--path", "openapi.json", "--config", HERE / "client.yaml", "--meta", "none", "--fail-on-warning"]
    subprocess.run([TOOLS / "openapi-python-client", "generate", *options], check=True)
    sys.path.insert(0, os.getcwd())


def ask(server, endpoint, *arguments, **more):
    """Calls a function of the generated client, and again for as long as the server gives a retry hint."""
    from roomstate_client import AuthenticatedClient

    deadline = time.monotonic() + PATIENCE_S
    client = AuthenticatedClient(server.api, TOKEN, raise_on_unexpected_status=True)
    while True:
        response = endpoint.sync_detailed(*arguments, client=client, **more)
        if "retry-after" not in response.headers or time.monotonic() > deadline:
            assert response.status_code == 200, response
            return response.parsed
        time.sleep(response.parsed.retry_after_ms / 1000)


def join_with_client():
    """Makes a room on one server, and joins it and talks from another. Returns the room and an event of it."""
    from roomstate_client import models
    from roomstate_client.api.default import create_room, get_entry, get_state_at_event, join_room, send_event

    room = ask(RESIDENT, create_room, body=models.CreateRoom(creator=RESIDENT.user, txn_id="room")).room_id
    request = models.JoinRequest(user=MEMBER.user, via=[RESIDENT.name], until=models.Stage.VERIFIED)
    join = ask(MEMBER, join_room, room, body=request, stream=False)
    assert join.status == "accepted", join
    content = models.SendEventContent.from_dict({"msgtype": "m.text", "body": "Hello"})
    message = models.SendEvent(sender=MEMBER.user, type_="m.room.message", content=content, txn_id="hello")
    ask(MEMBER, send_event, room, body=message)

    state = ask(RESIDENT, get_state_at_event, room, join.event_id)
    assert (state.status, state.state_hash) == ("accepted", join.state_hash), (state, join)
    entry = ask(RESIDENT, get_entry, room, type_="m.room.member", state_key=MEMBER.user, heads=join.event_id)
    assert entry.entry == join.event_id, entry
    print(f"The generated client has joined {room} on the `{join.basis}` basis, and has sent a message.", flush=True)
    return room, join.event_id


def fuzz(server, room, event, options):
    facts = {"room": room, "event": event, "user": server.user, "servers": [RESIDENT.name, WITNESS.name]}
    environment = os.environ | {"SCHEMATHESIS_HOOKS": str(HERE / "hooks.py"), "ROOMSTATE_FACTS": json.dumps(facts)}
    environment["PYTHONHASHSEED"] = "0"
    command = [TOOLS / "schemathesis", "--config-file", HERE / "schemathesis.toml", "run", "openapi.json"]
    command += ["--url", server.api, "--header", f"Authorization: Bearer {TOKEN}"]
    command += ["--phases", "examples,coverage,fuzzing", *options]
    return subprocess.run(command, env=environment).returncode


def main(roomstate, options):
    with tempfile.TemporaryDirectory() as scratch, chdir(scratch), ExitStack() as stack:
        RESIDENT.start(roomstate, stack, "--replica", WITNESS.name)
        WITNESS.start(roomstate, stack, "--replica", RESIDENT.name)
        MEMBER.start(roomstate, stack, "--witness", WITNESS.name)
        for server in [RESIDENT, WITNESS, MEMBER]:
            server.wait_until_ready()
        validate()
        generate_client()
        room, event = join_with_client()
        return max(fuzz(server, room, event, options) for server in [MEMBER, RESIDENT])


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2:]))
