#!/usr/bin/env python3
"""Records the test vectors in docs/vectors/join: what real servers send in a join, and in the feed after it.

    tools/verifier/record_join.py target/debug/roomstate

It needs PyNaCl, and the loopback ports 8001 to 8005 and 8441 to 8445. It decodes nothing that it records.
Keys and times are new in each run, so run it only when the format or the rule set has changed.
"""

import base64
import hashlib
import json
import shlex
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir, suppress
from pathlib import Path
from urllib.parse import quote
from urllib.request import Request, urlopen

from nacl.signing import SigningKey

VECTORS = Path(__file__).resolve().parents[2] / "docs/vectors/join"
ROOMSTATE = Path(sys.argv[1]).resolve()
NAMES = {role: f"127.0.0.1:844{n}" for n, role in enumerate(["sender", "w1", "w2", "w3", "newcomer"], 1)}
WITNESSES = ["w1", "w2", "w3"]
RESIDENTS = ["sender", *WITNESSES]
POLICY = {"witnesses": [NAMES[role] for role in WITNESSES], "threshold": 2}


def user(role):
    return f"@{role}:{NAMES[role]}"


def api_address(role):
    return NAMES[role].replace(":844", ":800")


def canonical(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def unpadded(data):
    return base64.b64encode(data).decode().rstrip("=")


def decode(text):
    return base64.b64decode(text + "==")


def roomstate(*arguments):
    return subprocess.run([ROOMSTATE, *arguments], stdout=subprocess.PIPE, check=True, text=True).stdout


def server_flags(role):
    name = NAMES[role]
    return ["--trial", "--name", name, "--listen", name, "--api-listen", api_address(role), "--data", role,
            "--signing-key", f"{role}.key", "--notary", NAMES["sender"]]  # fmt: skip


def local(role, path, body=None):
    """Asks a server's local API."""
    return urlopen(f"http://{api_address(role)}/_roomstate/v1{path}", body and canonical(body)).read()


def federation(method, role, room, endpoint, body):
    """Asks a server as the newcomer does. A body of bytes is signed by its hash."""
    uri, is_binary = f"/_roomstate/v1/rooms/{quote(room, safe='')}/{endpoint}", isinstance(body, bytes)
    covered = {"method": method, "uri": uri, "origin": NAMES["newcomer"], "destination": NAMES[role]}
    covered |= {"content_sha256": unpadded(hashlib.sha256(body).digest())} if is_binary else {"content": body}
    _, key_name, seed = Path("newcomer.key").read_text().split()[:3]
    signature = unpadded(SigningKey(decode(seed)).sign(canonical(covered)).signature)
    headers = {
        "Authorization": f'X-Matrix origin="{NAMES["newcomer"]}",destination="{NAMES[role]}",'
        f'key="ed25519:{key_name}",sig="{signature}"',
        "Content-Type": "application/octet-stream" if is_binary else "application/json",
    }
    request = Request(f"https://{NAMES[role]}{uri}", body if is_binary else canonical(body), headers, method=method)
    return urlopen(request, context=ssl._create_unverified_context())


def send(role, room, event_type, content, **more):
    local(role, f"/rooms/{room}/send", {"sender": user(role), "type": event_type, "content": content, **more})


def start_residents(stack):
    for role, name in NAMES.items():
        roomstate("key", f"{role}.key", "--name", name, "--add-to", "keys.json")
    for role in RESIDENTS:
        replicas = [f"--replica={NAMES[other]}" for other in RESIDENTS if other != role]
        server = stack.enter_context(subprocess.Popen([ROOMSTATE, "serve", *server_flags(role), *replicas]))
        stack.callback(server.terminate)
    for role in RESIDENTS:
        for _ in range(60):
            with suppress(OSError):
                urlopen(f"http://{api_address(role)}/ready")
                break
            time.sleep(0.5)


def make_room(version):
    """A public room that ends in a fork. Before version 12, the newcomer's user has been banned and unbanned."""
    room = json.loads(local("sender", "/rooms", {"creator": user("sender"), "room_version": version}))["room_id"]
    for role in WITNESSES:
        time.sleep(2)
        send(role, room, "m.room.member", {"membership": "join"}, state_key=user(role))
    for membership in ["ban", "leave"] if version != "12" else []:
        send("sender", room, "m.room.member", {"membership": membership}, state_key=user("newcomer"))
    time.sleep(2)

    def rename(role):
        send(role, room, "m.room.member", {"membership": "join", "displayname": role}, state_key=user(role))

    list(ThreadPoolExecutor().map(rename, RESIDENTS))
    time.sleep(2)
    return room


def record(room):
    """Has a real newcomer join, and repeats its requests. Returns the files, and the join's ID."""
    witnesses = [f"--witness={name}" for name in POLICY["witnesses"]]
    arguments = ["--via", NAMES["sender"], "--user", user("newcomer"), "--until", "verified", "--json"]
    status = json.loads(roomstate("join", room, *arguments, *server_flags("newcomer"), *witnesses))
    join, parents = status["event_id"], status["prev_events"]
    assert status["basis"] == "witnesses" and status["sender"] == NAMES["sender"] and len(parents) > 1, status
    event = next(it for it in map(json.loads, local("sender", f"/rooms/{room}/export").splitlines())
                 if it["sender"] == user("newcomer"))  # fmt: skip
    files = {name: Path(name).read_bytes() for name in ["keys.json", "sender.key"]}
    files["policy.json"] = canonical(POLICY)
    files["join.json"] = canonical(event)
    files["join.cert"] = decode(status["certificate"])
    files["welcome.bin"] = federation("PUT", "sender", room, "join", files["join.json"]).read()
    for role in RESIDENTS:
        files[f"{role}.reply"] = federation("POST", role, room, "statement", {"heads": parents}).read()
    files |= {f"{n}.statement": decode(text) for n, text in enumerate(status["statements"], 1)}
    files["room-keys.jsonl"] = local("sender", f"/rooms/{room}/keys")
    with federation("POST", "sender", room, "feed", {"join": join, "held": [join], **POLICY}) as feed:
        send("sender", room, "m.room.message", {"msgtype": "m.text", "body": "Welcome aboard"})
        files["feed.bin"], until = b"", time.monotonic() + 2.5
        while time.monotonic() < until:
            length = feed.read(4)
            files["feed.bin"] += length + feed.read(int.from_bytes(length, "little"))
    return files, join, parents[0]


def cases(join, parent):
    """Arguments for `roomstate verify`, each with its answer."""
    policy = "--policy policy.json"
    valid = f"join.cert --at {join} {policy} --statements 1.statement 2.statement"
    answer = roomstate("verify", "--keys", "keys.json", "--json", *shlex.split(valid))
    yield {"verify": valid, "answer": json.loads(answer)}
    for refused in [
        f"join.cert --at {join} {policy}",
        f"join.cert --at {join} {policy} --statements 1.statement 1.statement",
        f"join.cert --at {parent} {policy} --statements 1.statement 2.statement",
    ]:
        yield {"verify": refused, "answer": None}


for version in ["8", "10", "12"]:
    with tempfile.TemporaryDirectory() as scratch, chdir(scratch), ExitStack() as servers:
        start_residents(servers)
        files, join, parent = record(make_room(version))
    folder = VECTORS / f"v{version}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with chdir(folder):
        for name, data in files.items():
            Path(name).write_bytes(data)
        Path("cases.jsonl").write_bytes(b"".join(canonical(case) + b"\n" for case in cases(join, parent)))
