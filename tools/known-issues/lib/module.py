"""Several real Synapses, with or without the module, and the offline commands on their databases."""
import contextlib
import http.client
import http.server
import json
import re
import sqlite3
import ssl
import subprocess
import time
import uuid

from lib.federation import HONEST, escape, exchange, ports, require_alike, tls_files
from lib.hostile import client_tls, digest
from lib.scenarios import FOLDER, Background, execute, program, require, set_up, within
from lib.synapse import CLIENT, UNLIMITED, Synapse

MEMBER, LEVELS, TOPIC, ADMIN = "m.room.member", "m.room.power_levels", "m.room.topic", "/_synapse/admin/v1"
LOGGING = {"version": 1, "disable_existing_loggers": False, "root": {"level": "INFO", "handlers": ["all"]},
           "formatters": {"plain": {"format": "%(asctime)s %(name)s %(levelname)s %(message)s"}},
           "handlers": {"all": {"class": "logging.StreamHandler", "formatter": "plain"}}}


class Home(Synapse):
    """`module` is the module's `config`. Its first user, `admin`, is a server administrator."""

    def __init__(self, label, module=None, **settings):
        self.folder, self.port, self.client_port = FOLDER / label, next(ports), next(ports)
        self.label, self.name, self.database = label, f"{HONEST}:{self.port}", self.folder / "homeserver.db"
        _, certificate, key = tls_files()
        listeners = [{"port": port, "tls": port == self.port, "type": "http", "bind_addresses": [HONEST], "resources": [{"names": names}]}
                     for port, names in ((self.port, ["federation"]), (self.client_port, ["client", "metrics"]))]
        self.settings = {
            "server_name": self.name, "listeners": listeners, "tls_certificate_path": str(certificate), "tls_private_key_path": str(key),
            "signing_key": f"ed25519 a {digest(label.encode())}", "macaroon_secret_key": "test", "report_stats": False, "bcrypt_rounds": 4,
            "database": {"name": "sqlite3", "args": {"database": self.database.name}}, "log_config": "log.yaml", "enable_metrics": True,
            "enable_registration": True, "enable_registration_without_verification": True, "federation_verify_certificates": False,
            "ip_range_blacklist": [], "trusted_key_servers": [], "rc_message": UNLIMITED, "rc_registration": UNLIMITED,
            "rc_room_creation": UNLIMITED, "rc_joins_per_room": UNLIMITED, "rc_joins": {"local": UNLIMITED, "remote": UNLIMITED},
            "rc_invites": {"per_room": UNLIMITED, "per_user": UNLIMITED, "per_issuer": UNLIMITED}, "presence": {"enabled": False},
            "rc_federation": {"sleep_limit": 1000, "reject_limit": 1000, "concurrent": 100},
            "federation": {"destination_min_retry_interval": "1s", "destination_max_retry_interval": "1s", "max_long_retry_delay": "1s"}} | settings
        self.folder.mkdir()
        (self.folder / "log.yaml").write_text(json.dumps(LOGGING))
        self.configure(module)

    def configure(self, module, **settings):
        self.settings |= {"modules": [{"module": "roomstate_synapse.Roomstate", "config": module}] if module else []} | settings
        (self.folder / "homeserver.yaml").write_text(json.dumps(self.settings))

    def user(self, name):
        return User(self, name)

    def log(self, logger="roomstate_synapse"):
        return [line for line in (self.folder / "log").read_text(errors="replace").splitlines() if f" {logger}" in line[:90]]

    def metrics(self):
        reply = exchange(http.client.HTTPConnection(HONEST, self.client_port, timeout=30), "GET", "/_synapse/metrics", None)
        lines = [it.rsplit(" ", 1) for it in reply.body.decode().splitlines() if it.startswith("roomstate_") and "_created" not in it]
        return {re.sub(r',?server_name="[^"]*",?', "", name).replace("{}", ""): float(value) for name, value in lines}

    def rows(self, query, *arguments):
        connection = sqlite3.connect(f"file:{self.database}?mode=ro", uri=True, timeout=30)
        try:
            return connection.execute(query, arguments).fetchall()
        finally:
            connection.close()

    @set_up()
    def purge(self, room, up_to):
        reply = self.admin.ask("POST", f"{ADMIN}/purge_history/{escape(room)}/{escape(up_to)}", {"delete_local_events": True})
        require(reply.status == 200, f"the purge gets {reply}")
        status = lambda: self.admin.ask("GET", f"{ADMIN}/purge_history_status/{reply.json['purge_id']}").json.get("status")
        require(within(60, lambda: status() in ("complete", "failed")) and status() == "complete", "the purge does not end")


@set_up()
def start_homes(*homes):
    def start(home):
        home.start()
        home.admin = home.user("admin")
        with sqlite3.connect(home.database, timeout=30) as connection:
            connection.execute("UPDATE users SET admin = 1")
        connection.close()
    for it in [Background(start, home) for home in homes]:
        it.result()
    return homes


class User:
    def __init__(self, home, name):
        self.home, self.id, self.token = home, f"@{name}:{home.name}", home.register(name)

    def ask(self, method, path, body=None, timeout=60):
        connection = http.client.HTTPConnection(HONEST, self.home.client_port, timeout=timeout)
        return exchange(connection, method, path if path.startswith("/_") else CLIENT + path, None if body is None else json.dumps(body),
                        {"Authorization": f"Bearer {self.token}"})

    def ok(self, room, method, path, body=None):
        reply = self.ask(method, f"/rooms/{escape(room)}/{path}", body)
        require(reply.status == 200, f"{method} {path} of {self.id} gets {reply}")
        return reply.json

    def create(self, version="12", **more):
        return self.home.call(self.token, "POST", "/createRoom", {"preset": "public_chat", "room_version": version} | more)["room_id"]

    def try_join(self, room, *via, timeout=60):
        return self.ask("POST", f"/join/{escape(room)}?" + "&".join(f"via={it.name}" for it in via), {}, timeout)

    def join(self, room, *via):
        require((reply := self.try_join(room, *via)).status == 200, f"the join of {self.id} gets {reply}")

    def set(self, room, kind, content, key=""):
        return self.ok(room, "PUT", f"state/{kind}/{escape(key)}", content)["event_id"]

    def get(self, room, kind, key=""):
        """The whole event, or None."""
        reply = self.ask("GET", f"/rooms/{escape(room)}/state/{kind}/{escape(key)}?format=event")
        return reply.json if reply.status == 200 else None

    def say(self, room, text="hello"):
        return self.ok(room, "PUT", f"send/m.room.message/{uuid.uuid4()}", {"msgtype": "m.text", "body": text})["event_id"]

    def redact(self, room, event):
        return self.ok(room, "PUT", f"redact/{escape(event)}/{uuid.uuid4()}", {})["event_id"]

    def grant(self, room, levels):
        content = self.get(room, LEVELS)["content"]
        return self.set(room, LEVELS, content | {"users": content.get("users", {}) | levels})

    def awaits(self, room, event, seconds=40):
        has = lambda: self.ask("GET", f"/rooms/{escape(room)}/event/{escape(event)}").status == 200
        require(within(seconds, has), f"{self.home.label} does not get an event")


def roomstate(*arguments, **options):
    return execute(program("roomstate"), *arguments, **options)


def audit(*arguments):
    """The exit code, and the findings without the totals."""
    done = roomstate("audit", *arguments, "--json")
    return done.returncode, [it for it in map(json.loads, done.stdout.splitlines()) if it["finding"] != "totals"]


class Front:
    """A reverse proxy for the federation port of a Synapse or a roomstate server. Make it before that starts.

    Requests with one of `held` in their path wait while it is there. Those with one of `failed` in their path or their
    `Authorization` get 502."""

    def __init__(self, home):
        front, behind = self, next(ports)
        self.held, self.failed, self.asked, self.rewrite = set(), set(), [], lambda path, body: body
        if isinstance(home, Home):
            home.settings["listeners"][0] |= {"port": behind, "tls": False}
            (home.folder / "homeserver.yaml").write_text(json.dumps(home.settings))
            connect = lambda: http.client.HTTPConnection(HONEST, behind, timeout=60)
        else:
            home.flags[home.flags.index("--listen") + 1] = f"{HONEST}:{behind}"
            home.set_federation(quic="false")
            connect = lambda: http.client.HTTPSConnection(HONEST, behind, timeout=60, context=client_tls())

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                front.asked.append(self.path)
                while any(it in self.path for it in tuple(front.held)):
                    time.sleep(0.05)
                status, body = 502, b"{}"
                if not any(it in self.path + self.headers.get("Authorization", "") for it in tuple(front.failed)):
                    status, body = exchange(connect(), self.command, self.path, request or None, dict(self.headers))
                body = front.rewrite(self.path, body) if status == 200 else body
                with contextlib.suppress(OSError):
                    self.send_response(status or 502)
                    self.send_header("Content-Type", "application/json")
                    self.send_header("Content-Length", len(body))
                    self.send_header("Connection", "close")  # or Synapse may send its next request into the closing connection
                    self.end_headers()
                    self.wfile.write(body)

            do_POST = do_PUT = do_GET
            log_message = lambda *_: None

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*tls_files()[1:])
        listener = http.server.ThreadingHTTPServer((HONEST, home.port), Handler)
        listener.socket = context.wrap_socket(listener.socket, server_side=True, do_handshake_on_connect=False)
        Background(listener.serve_forever)


@contextlib.contextmanager
def cut_off(*servers):
    """Meanwhile nobody reaches these servers' federation ports."""
    rule = "tcp dport {" + ",".join(str(it.port) for it in servers) + "} reject with tcp reset"
    subprocess.run(["nft", "-f", "-"], input="table inet cut {\nchain in {\ntype filter hook input priority 0;\n" + rule + "\n}\n}\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet cut"], check=True)


def is_partial(home, room):
    return bool(home.rows("SELECT 1 FROM partial_state_rooms WHERE room_id = ?", room))


def merge_behind_gap(origin, ours, to_ours, room, *others):
    """Has `ours` get a merge of a message of its own with the newest event of `origin`, without that event.

    `to_ours` must have failed "/send/" since before that event. The `others` get everything."""
    origin.admin.awaits(room, ours.admin.say(room))
    latest = [origin.admin.say(room) for _ in range(10)][-1]  # Synapse fetches ten missing events
    for other in others:
        other.admin.awaits(room, latest) if isinstance(other, Home) else require_alike([other], room, latest)
    origin.stop()  # which empties its queue, as a longer outage does
    to_ours.failed.remove("/send/")
    origin.start()
    ours.admin.awaits(room, origin.admin.say(room))
    require(is_partial(ours, room), "the room is whole too early")
