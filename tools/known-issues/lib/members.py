"""What the scenarios about member servers share: a room with witnesses, links that can be cut, and a client."""
import base64
import contextlib
import http.client
import http.server
import json
import socket
import ssl
import time

from lib.federation import HONEST, Network, Server, in_room, ports, require_alike, start_all, tls_files
from lib.hostile import KEPT_BY_REDACTION, client_tls
from lib.scenarios import Background, require, set_up, within

KEPT_BY_REDACTION.setdefault("m.room.redaction", ["redacts"])


class Links(Network):
    """A network whose single links can also be cut, or led to a `Front`."""

    def __init__(self):
        self.broken, self.fronts = set(), {}
        super().__init__()

    def separate(self, some, others):
        self.broken |= {pair for a in some for b in others for pair in ((a.port, b.port), (b.port, a.port))}

    def heal(self):
        self.broken = set()
        super().heal()

    def _is_open(self, source, target):
        return (source, target) not in self.broken and super()._is_open(source, target)

    def _relay(self, near):
        with near, contextlib.suppress(OSError, ValueError, IndexError):
            head = b""
            while not head.endswith(b"\r\n\r\n") and (more := near.recv(4096)):
                head += more
            words = head.split()
            source = int(base64.b64decode(words[words.index(b"Basic") + 1]).split(b":")[0])
            host, target = words[1].decode().rsplit(":", 1)
            target = int(target)
            is_open = lambda: self._is_open(source, target)
            if is_open():
                with socket.create_connection((host, self.fronts.get((source, target), target))) as far:
                    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    self._pump(near, far, is_open)


class Front:
    """Stands between one member and one resident, as that resident's operator could.

    `meddle(endpoint, body, forward)` returns (status, bytes) to answer in the resident's place, or None to let the request
    through. `forward()` gives the resident's whole answer. Make it before the member first talks to the resident."""

    def __init__(self, links, member, resident):
        self.meddle, front, port = lambda *_: None, self, next(ports)

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

                def send():
                    link = http.client.HTTPSConnection(HONEST, resident.port, context=client_tls(), timeout=30)
                    link.request(self.command, self.path, body, dict(self.headers))
                    return link.getresponse()

                def forward():
                    return (reply := send()).status, reply.read()

                with contextlib.suppress(OSError, http.client.HTTPException):
                    if answer := front.meddle(self.path.split("?")[0].rsplit("/", 1)[1], body, forward):
                        self.send_response(answer[0])
                        self.send_header("Content-Length", len(answer[1]))
                        self.end_headers()
                        return self.wfile.write(answer[1])
                    reply = send()
                    self.send_response_only(reply.status)
                    for name, value in reply.getheaders():
                        if name.lower() not in ("transfer-encoding", "connection", "alt-svc"):
                            self.send_header(name, value)
                    self.end_headers()
                    while piece := reply.read1(1 << 16):
                        self.wfile.write(piece)

            do_POST = do_PUT = do_GET

            def log_message(self, *_):
                pass

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*tls_files()[1:])
        listener = http.server.ThreadingHTTPServer((HONEST, port), Handler)
        listener.socket = context.wrap_socket(listener.socket, server_side=True, do_handshake_on_connect=False)
        Background(listener.serve_forever)
        links.fronts[member.port, resident.port] = port


class Room:
    """A public room. W1 to W3 are the members' witnesses, and W1 owns the room and is its notary. Members join through the
    first of the `others`, and are fed by one of those."""

    @set_up()
    def __init__(self, others="F", join_rule="public", flags=()):
        self.links, self.members, self.join_rule, self.flags = Links(), [], join_rule, list(flags)
        self.admin = Server("W1")
        self.witnesses = [self.admin, Server("W2", [self.admin]), Server("W3", [self.admin])]
        self.others = [Server(label, [self.admin]) for label in others.split()]
        self.residents = self.witnesses + self.others
        self.links.attach(*self.residents)
        for server in self.residents:
            server.flags += self.flags
        self.admin.start()
        start_all(self.residents[1:])
        self.id = self.admin.create(join_rule)
        for server in self.residents[1:]:
            self.invite(server.user)
            server.settle_in(self.id, [self.admin])
        time.sleep(3)  # for them to meet each other
        self.settle()

    def invite(self, user):
        if self.join_rule == "invite":
            self.admin.set_membership(self.id, user, "invite")

    def settle(self):
        require_alike(self.residents, self.id, self.admin.say(self.id))

    def newcomer(self, flags=()):
        server = Server(f"M{len(self.members) + 1}", [self.admin], self.witnesses)
        self.links.attach(server)
        server.flags += self.flags + list(flags)
        self.members.append(server)
        return server

    @set_up()
    def let_in(self, server=None):
        """A member that is being fed."""
        server = server or self.newcomer()
        server.process or server.start()
        self.invite(server.user)
        time.sleep(1)
        join = server.join(self.id, self.others[:1])
        require(join.reached("verified"), f"the join: {join}")
        self.await_calm(server)
        return server

    def standing(self, member):
        reply = member.call(in_room(self.id, "timeline?limit=1"))
        return reply.json.get("member", {}) if reply.status == 200 else {}

    def is_calm(self, member):
        it = self.standing(member)
        return it and it["feeder"] and not (it["stale"] or it["read_only"] or it["has_gap"] or it["unconfirmed"])

    def await_calm(self, member, seconds=30):
        require(within(seconds, lambda: self.is_calm(member)), f"{member} does not catch up: {self.standing(member)}")

    def await_shown(self, server, event, seconds=30):
        is_shown = lambda: event.encode() in server.call(in_room(self.id, "timeline?limit=500&all=true")).body
        require(within(seconds, is_shown), f"{server} does not show an event in {seconds} s")

    @set_up()
    def set_levels(self, **changes):
        entry = self.admin.ok("an entry", in_room(self.id, "entry?type=m.room.power_levels&state_key=&inline=false"))
        event = self.admin.send(self.id, "m.room.power_levels", entry.json["event"]["content"] | changes, state_key="")
        return event

    def try_to_say(self, server, text, **fields):
        body = {"sender": server.user, "type": "m.room.message", "content": {"body": text}} | fields
        return server.call(in_room(self.id, "send"), body)

    def copies_of(self, server, text):
        """How many events with that body a resident holds."""
        events = map(json.loads, server.export(self.id).splitlines())
        return sum(event["content"].get("body") == text for event in events)
