#!/usr/bin/env python3
"""Records the test vectors in docs/vectors/join and docs/vectors/feed: what real servers send in a join, and in the feed after it.

    tools/verifier/record_join.py target/debug/roomstate [FOLDER]...

It needs PyNaCl, and the loopback ports 8001 to 8005 and 8441 to 8445.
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
from functools import partial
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


def sign(value):
    """The newcomer's key ID, and its signature on some JSON."""
    _, key_name, seed = Path("newcomer.key").read_text().split()[:3]
    return f"ed25519:{key_name}", unpadded(SigningKey(decode(seed)).sign(canonical(value)).signature)


def federation(method, role, room, endpoint, body):
    """Asks a server as the newcomer does. A body of bytes is signed by its hash."""
    uri, is_binary = f"/_roomstate/v1/rooms/{quote(room, safe='')}/{endpoint}", isinstance(body, bytes)
    covered = {"method": method, "uri": uri, "origin": NAMES["newcomer"], "destination": NAMES[role]}
    covered |= {"content_sha256": unpadded(hashlib.sha256(body).digest())} if is_binary else {"content": body}
    key_id, signature = sign(covered)
    headers = {
        "Authorization": f'X-Matrix origin="{NAMES["newcomer"]}",destination="{NAMES[role]}",'
        f'key="{key_id}",sig="{signature}"',
        "Content-Type": "application/octet-stream" if is_binary else "application/json",
    }
    request = Request(f"https://{NAMES[role]}{uri}", body if is_binary else canonical(body), headers, method=method)
    return urlopen(request, context=ssl._create_unverified_context())


def send(role, room, event_type, content, **more):
    event = {"sender": user(role), "type": event_type, "content": content, **more}
    return json.loads(local(role, f"/rooms/{room}/send", event))["event_id"]


def start_residents(stack):
    for role, name in NAMES.items():
        roomstate("key", f"{role}.key", "--name", name, "--add-to", "keys.json")
    for role in RESIDENTS:
        replicas = [f"--replica={NAMES[other]}" for other in RESIDENTS if other != role]
        command = [ROOMSTATE, "serve", *server_flags(role), *replicas, "--keys", "keys.json"]
        server = stack.enter_context(subprocess.Popen(command))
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


def join_for_real(room):
    """Has a real newcomer join, and returns its status."""
    witnesses = [f"--witness={name}" for name in POLICY["witnesses"]]
    arguments = ["--via", NAMES["sender"], "--user", user("newcomer"), "--until", "verified", "--json"]
    status = json.loads(roomstate("join", room, *arguments, *server_flags("newcomer"), *witnesses))
    assert status["basis"] == "witnesses" and status["sender"] == NAMES["sender"], status
    return status


def public_join(version):
    status = join_for_real(make_room(version))
    assert len(status["prev_events"]) > 1, "the room has not forked this time"
    return status


def restricted_join():
    lobby, room = make_room("12"), make_room("12")
    rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": lobby}]}
    send("sender", room, "m.room.join_rules", rules, state_key="")
    join_for_real(lobby)
    return join_for_real(room)


def join_on_old_rules():
    """No honest template cites join rules that have left the closure, so this join is made by hand."""
    room = make_room("12")
    old, new = [send("sender", room, "m.room.join_rules", {"join_rule": "public", "n": n}, state_key="") for n in (1, 2)]
    power_levels = json.loads(local("sender", f"/rooms/{room}/entry?type=m.room.power_levels"))["entry"]
    event = {"room_id": room, "type": "m.room.member", "sender": user("newcomer"), "state_key": user("newcomer"),
             "content": {"membership": "join"}, "prev_events": [new], "auth_events": [power_levels, old],
             "depth": 20, "origin_server_ts": int(time.time() * 1000)}  # fmt: skip
    event["hashes"] = {"sha256": unpadded(hashlib.sha256(canonical(event)).digest())}
    join = "$" + base64.urlsafe_b64encode(hashlib.sha256(canonical(event)).digest()).decode().rstrip("=")
    event["signatures"] = {NAMES["newcomer"]: dict([sign(event)])}
    welcome = federation("PUT", "sender", room, "join", canonical(event)).read()
    # The certificate comes first, after a length of two bytes.
    certificate = welcome[2 : 2 + (welcome[0] & 0x7F | welcome[1] << 7)]
    replies = [federation("POST", role, room, "statement", {"heads": [new]}).read() for role in WITNESSES]
    statements = [unpadded(reply[reply.index(b"RSC") :]) for reply in replies]
    return {"room_id": room, "event_id": join, "prev_events": [new], "statements": statements,
            "certificate": unpadded(certificate)}  # fmt: skip


def record(status):
    """Repeats the requests of a join. Returns the files."""
    room, join, parents = status["room_id"], status["event_id"], status["prev_events"]
    event = json.loads(local("sender", f"/rooms/{room}/events/{join}"))
    files = {name: Path(name).read_bytes() for name in ["keys.json", "sender.key"]}
    files["policy.json"] = canonical(POLICY)
    files["join.json"] = canonical(event)
    files["join.cert"] = decode(status["certificate"])
    files["welcome.bin"] = federation("PUT", "sender", room, "join", files["join.json"]).read()
    for role in RESIDENTS:
        files[f"{role}.reply"] = federation("POST", role, room, "statement", {"heads": parents}).read()
    files |= {f"{n}.statement": decode(text) for n, text in enumerate(status["statements"], 1)}
    files["room-keys.jsonl"] = local("sender", f"/rooms/{room}/keys")
    return files


def record_feed(status):
    """The files of a feed that begins at a join, with those of the join that it takes to check them."""
    room, join, parents = status["room_id"], status["event_id"], status["prev_events"]
    files = {name: it for name, it in record(status).items() if name in ["keys.json", "policy.json", "join.json", "join.cert"]}
    with federation("POST", "sender", room, "updates", {"join": join, "bases": [{"heads": sorted(parents)}], **POLICY}) as feed:
        send("sender", room, "m.room.message", {"msgtype": "m.text", "body": "Welcome aboard"})
        files["feed.bin"], until = b"", time.monotonic() + 2.5
        while time.monotonic() < until:
            length = feed.read(4)
            files["feed.bin"] += length + feed.read(int.from_bytes(length, "little"))
    return files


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


JOINS = {f"v{version}": partial(public_join, version) for version in ["8", "10", "12"]}
JOINS |= {"v12-restricted": restricted_join, "v12-old-auth": join_on_old_rules, "feed": JOINS["v12"]}

for name in sys.argv[2:] or JOINS:
    with tempfile.TemporaryDirectory() as scratch, chdir(scratch), ExitStack() as servers:
        start_residents(servers)
        status = JOINS[name]()
        files = record_feed(status) if name == "feed" else record(status)
    folder = (VECTORS.parent if name == "feed" else VECTORS) / name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    with chdir(folder):
        for file, data in files.items():
            Path(file).write_bytes(data)
        if name != "feed":
            lines = map(canonical, cases(status["event_id"], status["prev_events"][0]))
            Path("cases.jsonl").write_bytes(b"\n".join(lines) + b"\n")
