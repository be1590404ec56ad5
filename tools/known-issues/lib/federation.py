"""A small federation of real `roomstate serve` processes, driven through the local API alone.

Nothing uses --trial: TLS is checked against a private authority, and only private addresses are allowed besides the
defaults. Each scenario has a network namespace to itself, so ports are simply counted off.
"""
import base64
import contextlib
import datetime
import functools
import http.client
import ipaddress
import itertools
import json
import select
import shutil
import socket
import time
from typing import NamedTuple
from urllib.parse import quote, urlencode

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from lib.scenarios import FOLDER, Background, eventually, execute, program, require, set_up, spawn, within

API = "/_roomstate/v1"
HONEST, ATTACKER, ACCOMPLICE = "127.0.0.1", "127.0.0.66", "127.0.0.67"
GANG = [f"127.0.1.{number}" for number in range(1, 9)]
BUSY = (429, 503)
ports = itertools.count(10001)


def escape(text):
    return quote(text, safe="")


def in_room(room, path):
    return f"{API}/rooms/{escape(room)}/{path}"


class Reply(NamedTuple):
    status: int  # 0 if there was no answer
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)

    def __str__(self):
        with contextlib.suppress(ValueError, KeyError, TypeError):
            return f"{self.status} {self.json['error'][:160]}"
        return f"{self.status or 'no answer:'} {self.body[:160].decode(errors='replace')}"


def exchange(connection, method, path, body, headers=None):
    with contextlib.closing(connection):
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return Reply(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Reply(0, repr(error).encode())


def patiently(seconds, ask):
    """Asks again for as long as the server says that it is busy."""
    deadline = time.monotonic() + seconds
    while (reply := ask()).status in BUSY and time.monotonic() < deadline:
        time.sleep(0.25)
    return reply


@functools.cache
def tls_files():
    """Makes an authority and one certificate for all. Returns the files: authority, certificate, key."""
    authority_key, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    now, days = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=2)

    def certify(subject, subject_key, extension):
        subject, issuer = (x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, n)]) for n in (subject, "authority"))
        builder = x509.CertificateBuilder(issuer, subject, subject_key.public_key(), x509.random_serial_number())
        builder = builder.not_valid_before(now - days).not_valid_after(now + days).add_extension(extension, False)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    hosts = [x509.IPAddress(ipaddress.ip_address(host)) for host in (HONEST, ATTACKER, ACCOMPLICE, *GANG)]
    files = [FOLDER / f"{name}.pem" for name in ("authority", "certificate", "key")]
    files[0].write_bytes(certify("authority", authority_key, x509.BasicConstraints(True, None)))
    files[1].write_bytes(certify("server", key, x509.SubjectAlternativeName(hosts)))
    files[2].write_bytes(key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return files


class RoomFiles:
    """A room as events.jsonl, ancestors first, and keys.json."""

    @set_up()
    def __init__(self, folder):
        self.events, self.keys = folder / "events.jsonl", folder / "keys.json"
        require(self.events.exists(), f"{folder.name} is not generated")
        self.lines = self.events.read_bytes().rstrip(b"\n").split(b"\n")
        self.id = json.loads(self.lines[1])["room_id"]

    @classmethod
    @set_up()
    def generated(cls, scale):
        done = execute(program("roomstate-lab"), "generate", "--scale", scale, "--out", FOLDER / "room")
        require(done.returncode == 0, f"generate exits {done.returncode}: {done.stderr[-160:]}")
        return cls(FOLDER / "room")

    @functools.cached_property
    @set_up()
    def imported(self):
        """A data folder that holds the room, to be copied for each server."""
        done = execute(program("roomstate"), "import", self.events, "--keys", self.keys, "--data", FOLDER / "imported")
        require(done.returncode == 0, f"import exits {done.returncode}: {done.stderr[-160:]}")
        return FOLDER / "imported"


class Join(NamedTuple):
    seconds: float
    status: int
    last: dict  # the last status line, or the error

    def reached(self, stage):
        stages = ["verified", "whole_state", "resident"]
        return self.status == 200 and self.last.get("stage") in stages[stages.index(stage):] and not self.last.get("error")

    def __str__(self):
        told = {key: str(self.last[key])[:200] for key in ("stage", "basis", "missing_keys", "error") if self.last.get(key)}
        return f"{self.status} {told} after {self.seconds:.1f} s" if self.status else f"no answer in {self.seconds:.0f} s"


class Server:
    """An honest server with one user. Its signing key outlasts its data folder."""

    def __init__(self, label, notaries=(), witnesses=(), peers=(), keys=None, data=None):
        self.label, self.port, self.api_port = label, next(ports), next(ports)
        self.name, self.data, self.log = f"{HONEST}:{self.port}", FOLDER / label, FOLDER / f"{label}.log"
        self.user, self.process = f"@{label.lower()}:{self.name}", None
        self.flags = ["--name", self.name, "--listen", self.name, "--api-listen", f"{HONEST}:{self.api_port}",
                      "--data", self.data, "--signing-key", FOLDER / f"{label}.key", *["--keys", keys] * bool(keys)]
        authority, certificate, key = tls_files()
        self.set_federation(ca_file=authority, tls_certificate=certificate, tls_key=key, allow_private_addresses="true")
        self.name_as("notary", notaries)
        self.name_as("witness", witnesses)
        self.name_as("peer", peers)
        if data:
            shutil.copytree(data, self.data)

    def __str__(self):
        return self.label

    def set_federation(self, **settings):
        self.flags += [f"--set=federation.{name}={value}" for name, value in settings.items()]

    def name_as(self, role, servers):
        self.flags += [f"--{role}={server.name}" for server in servers if server is not self]

    # The process

    def launch(self):
        with open(self.log, "ab") as log:
            self.process = spawn([program("roomstate"), "serve", *self.flags], stdout=log, stderr=log)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data)

    def has_exited(self):
        return self.process.poll() is not None

    def gets_ready(self, seconds):
        return within(seconds, lambda: self.has_exited() or self.call("/ready").status == 200) and not self.has_exited()

    def require_ready(self, seconds=30):
        if not self.gets_ready(seconds):
            require(not self.has_exited(), f"{self} has exited: {self.log.read_text()[-200:]}")
            require(False, f"{self} is not ready {seconds} s after its start: {self.call('/ready')}")

    @set_up()
    def start(self):
        self.launch()
        self.require_ready()
        return self

    # The local API

    def call(self, path, body=None, timeout=20):
        body = json.dumps(body) if isinstance(body, dict) else body
        connection = http.client.HTTPConnection(HONEST, self.api_port, timeout=timeout)
        return exchange(connection, "GET" if body is None else "POST", path, body)

    def ok(self, what, path, body=None, patience=10):
        reply = patiently(patience, lambda: self.call(path, body))
        require(reply.status == 200, f"{what} on {self} gets {reply}")
        return reply

    @set_up()
    def create(self, join_rule="public"):
        return self.ok("a new room", f"{API}/rooms", {"creator": self.user, "join_rule": join_rule}).json["room_id"]

    def send(self, room, kind, content, patience=10, **fields):
        body = {"sender": self.user, "type": kind, "content": content} | fields
        return self.ok(f"sending {kind}", in_room(room, "send"), body, patience).json["event_id"]

    def say(self, room, text="hello", **fields):
        return self.send(room, "m.room.message", {"body": text}, **fields)

    def set_membership(self, room, user, membership, **fields):
        body = {"user_id": user, "membership": membership, "sender": user if membership == "join" else self.user} | fields
        return self.ok(f"a {membership}", in_room(room, "membership"), body).json["event_id"]

    def post(self, lines):
        """Returns the IDs of the events that were acknowledged."""
        reply = self.call(f"{API}/events", b"\n".join(lines) + b"\n")
        return reply.json["saved"] if reply.status == 200 else []

    def state(self, room, event=None):
        return self.call(in_room(room, f"state/{escape(event)}?inline=false" if event else "state?inline=false"))

    def state_hash(self, room, event=None):
        reply = self.state(room, event)
        require(reply.status == 200, f"{'the state at a new event' if event else 'the current state'} on {self} is {reply}")
        return reply.json["state_hash"]

    def membership(self, room, user, at=None):
        query = urlencode({"type": "m.room.member", "state_key": user, "inline": "false"} | ({"at": at} if at else {}))
        event = self.ok("an entry", in_room(room, f"entry?{query}")).json.get("event")
        return event and event["content"]["membership"]

    @set_up()
    def power_levels(self, room):
        """The ID of the present power levels."""
        return self.ok("an entry", in_room(room, "entry?type=m.room.power_levels&state_key=&inline=false")).json["entry"]

    def export(self, room, patience=10):
        return self.ok("the export", in_room(room, "export"), patience=patience).body

    def join(self, room, via, until="verified", patience=30):
        """Reads the join's status lines until they end, or the patience does."""
        began, status, last = time.monotonic(), 0, {}
        body = json.dumps({"user": self.user, "via": [server.name for server in via], "until": until})
        connection = http.client.HTTPConnection(HONEST, self.api_port, timeout=patience)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", in_room(room, "join"), body)
            link, response = connection.sock, connection.getresponse()
            status = response.status
            while (left := began + patience - time.monotonic()) > 0:
                link.settimeout(left)
                if not (line := response.readline()):
                    break
                last = json.loads(line) if line.strip() else last
        return Join(time.monotonic() - began, status, last)

    def settle_in(self, room, via, patience=30):
        join = self.join(room, via, "resident", patience)
        require(join.reached("resident"), f"{self} does not become a resident: {join}")


@set_up()
def start_all(servers):
    for server in servers:
        server.launch()
    for server in servers:
        server.require_ready()


def restart_all(servers):
    for server in servers:
        server.kill()
    for server in servers:
        server.launch()
    for server in servers:
        server.require_ready()


def require_alike(servers, room, event=None, patience=20):
    """All give one state hash: at an event, or for the present."""
    def check():
        found = {str(server): server.state_hash(room, event) for server in servers}
        require(len(set(found.values())) == 1, f"the states differ: { {label: it[:6] for label, it in found.items()} }")
    eventually(patience, check)


class Network:
    """A proxy for all that these servers send each other, so that links can be cut. Make it before they start."""

    def __init__(self):
        self.listener, self.side = socket.create_server((HONEST, next(ports)), backlog=1024), set()
        Background(self._accept)

    def attach(self, *servers):
        for server in servers:
            server.set_federation(quic="false", proxy=f"http://{server.port}:x@{HONEST}:{self.listener.getsockname()[1]}")

    def cut_off(self, *servers):
        """These reach only each other. It replaces the last cut."""
        self.side = {server.port for server in servers}

    def heal(self):
        self.cut_off()

    def _is_open(self, source, target):
        return (source in self.side) == (target in self.side)

    def _accept(self):
        while True:
            Background(self._relay, self.listener.accept()[0])

    def _relay(self, near):
        with near, contextlib.suppress(OSError, ValueError, IndexError):
            head = b""
            while not head.endswith(b"\r\n\r\n") and (more := near.recv(4096)):
                head += more
            words = head.split()
            source = int(base64.b64decode(words[words.index(b"Basic") + 1]).split(b":")[0])
            target = int(words[1].rsplit(b":", 1)[1])
            if self._is_open(source, target):
                with socket.create_connection((HONEST, target)) as far:
                    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    self._pump(near, far, lambda: self._is_open(source, target))

    @staticmethod
    def _pump(near, far, is_open):
        for end in near, far:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while is_open():
            for end in select.select([near, far], [], [], 0.2)[0]:
                if not (data := end.recv(1 << 16)) or not is_open():
                    return
                (far if end is near else near).sendall(data)
