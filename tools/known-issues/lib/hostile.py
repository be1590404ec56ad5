"""A server written here, which says what it likes to the federation's servers. Room version 12.

Its attacks may be refused at any point, so they only return what happened. What it does while it is still honest
(`introduce`, `become_member`) must work, which also shows that its requests are well formed.
"""
import base64
import hashlib
import http.client
import http.server
import itertools
import json
import ssl
import time

from nacl.signing import SigningKey

from lib.federation import ATTACKER, HONEST, escape, exchange, patiently, ports, tls_files
from lib.scenarios import Background, require, set_up

MATRIX = "/_matrix/federation"
KEPT_BY_REDACTION = {
    "m.room.member": ["membership", "third_party_invite"],  # of an invite only `signed`, which is all that ours have
    "m.room.power_levels": "ban events events_default invite kick redact state_default users users_default".split()}
new_key = SigningKey.generate


def now_ms():
    return int(time.time() * 1000)


def canonical(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def unpadded(data):
    return base64.b64encode(data).decode().rstrip("=")


def digest(data):
    return unpadded(hashlib.sha256(data).digest())


def signature(key, value):
    return unpadded(key.sign(canonical(value)).signature)


def public(key):
    return unpadded(bytes(key.verify_key))


def redacted(event):
    content = {name: value for name, value in event["content"].items() if name in KEPT_BY_REDACTION.get(event["type"], ())}
    return {name: value for name, value in event.items() if name != "signatures"} | {"content": content}


def event_id(event):
    return "$" + digest(canonical(redacted(event))).replace("+", "-").replace("/", "_")


def client_tls():
    """The attacker does not care whom it talks to."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def unsigned_request(to, method, path, body=None, headers=None, source=ATTACKER, timeout=30):
    connection = http.client.HTTPSConnection(
        HONEST, to.port, context=client_tls(), timeout=timeout, source_address=(source, 0))
    return exchange(connection, method, path, body, headers)


class Hostile:
    def __init__(self, host=ATTACKER):
        self.host, port = host, next(ports)
        self.name, self.user = f"{host}:{port}", f"@evil:{host}:{port}"
        self.key_id, self.key = "ed25519:a", new_key()  # what it signs with
        self.shown = self.key  # what it publishes under that ID; None for nothing
        self.other_keys, self.valid_until = {}, now_ms() + 7 * 86_400_000
        self.stock_reply = 404, {}, b'{"errcode":"M_UNRECOGNIZED"}'  # to all but key requests
        self.agent = "roomstate/0.1.0"  # any other speaks only Matrix
        self.asked = []  # (time, path)
        self.join_auth = []  # the auth events for joining again
        self._transactions = itertools.count()
        self._listen(port)

    def _listen(self, port):
        hostile = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, body = hostile._answer(self.path)
                self.send_response(status)
                for name, value in (headers | {"Content-Length": len(body)}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_POST = do_PUT = do_GET

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*tls_files()[1:])
        listener = http.server.ThreadingHTTPServer((self.host, port), Handler)
        listener.socket = context.wrap_socket(listener.socket, server_side=True, do_handshake_on_connect=False)
        Background(listener.serve_forever)

    def _answer(self, path):
        self.asked.append((time.monotonic(), path))
        if not path.startswith("/_matrix/key/v2/server") or not (key := self.shown):
            return self.stock_reply
        document = {"server_name": self.name, "valid_until_ts": self.valid_until, "old_verify_keys": {},
                    "verify_keys": {self.key_id: {"key": public(key)}} | self.other_keys}
        return 200, {}, canonical(document | {"signatures": {self.name: {self.key_id: signature(key, document)}}})

    # Requests

    def request(self, to, method, path, body=None):
        """A signed request. The body is JSON, or bytes for roomstate's own endpoints."""
        covered, kind = {"method": method, "uri": path, "origin": self.name, "destination": to.name}, "json"
        if isinstance(body, bytes):
            covered["content_sha256"], kind = digest(body), "octet-stream"
        elif body is not None:
            covered["content"], body = body, canonical(body)
        proof = f'origin="{self.name}",destination="{to.name}",key="{self.key_id}",sig="{signature(self.key, covered)}"'
        headers = {"Authorization": f"X-Matrix {proof}", "Content-Type": f"application/{kind}",
                   "User-Agent": self.agent}
        return unsigned_request(to, method, path, body, headers, self.host)

    def make_join(self, to, room):
        return self.request(to, "GET", f"{MATRIX}/v1/make_join/{escape(room)}/{escape(self.user)}?ver=12")

    def send_join(self, to, room, prev, auth, depth=5):
        join = self.event(room, "m.room.member", {"membership": "join"}, prev, auth, state_key=self.user, depth=depth)
        path = f"{MATRIX}/v2/send_join/{escape(room)}/{escape(event_id(join))}?omit_members=true"
        return join, self.request(to, "PUT", path, join)

    def try_join(self, to, room):
        """Returns the join event, if it got as far as making one, and the last reply."""
        if (reply := patiently(3, lambda: self.make_join(to, room))).status != 200:
            return None, reply
        template = reply.json["event"]
        return self.send_join(to, room, template["prev_events"], template["auth_events"], template["depth"])

    @set_up()
    def introduce(self, to, room):
        """An honest first request, for which `to` must get the key. A closed room may turn it down."""
        reply = patiently(10, lambda: self.make_join(to, room))
        require(reply.status in (200, 403), f"an honest make_join on {to} gets {reply}")

    @set_up()
    def become_member(self, to, room):
        """An honest join. Returns its ID, and the auth events for what it sends next."""
        join, reply = self.try_join(to, room)
        require(reply.status == 200, f"an honest join over Matrix's API on {to} gets {reply}")
        self.join_auth = join["auth_events"] + [event_id(join)]
        return event_id(join), [to.power_levels(room), event_id(join)]

    def push(self, to, events, patience=5):
        """Sends ordinary transactions, until one is still refused after `patience`. Returns whether all were taken."""
        events = iter(events)
        while batch := list(itertools.islice(events, 50)):
            body = {"origin": self.name, "origin_server_ts": now_ms(), "pdus": batch}
            path = f"{MATRIX}/v1/send/{next(self._transactions)}"
            if patiently(patience, lambda: self.request(to, "PUT", path, body)).status != 200:
                return False
        return True

    def read(self, server, room, events):
        """All that Matrix's API tells it about these events."""
        paths = [f"{MATRIX}/v1/event/{escape(event)}" for event in events]
        paths += [f"{MATRIX}/v1/backfill/{escape(room)}?limit=100&v={escape(event)}" for event in events]
        return b"".join(self.request(server, "GET", path).body for path in paths)

    # Events

    def event(self, room, kind, content, prev, auth, **fields):
        event = {"room_id": room, "type": kind, "content": content, "prev_events": list(prev), "auth_events": list(auth),
                 "sender": self.user, "depth": 5, "origin_server_ts": now_ms()} | fields
        event["hashes"] = {"sha256": digest(canonical(event))}
        return event | {"signatures": {self.name: {self.key_id: signature(self.key, redacted(event))}}}

    def message(self, room, prev, auth, text=""):
        return self.event(room, "m.room.message", {"body": text}, prev, auth)
