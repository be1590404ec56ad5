"""Load for the scenarios of stress.py: many rooms, long polls, slow readers and a slow server."""
import collections
import contextlib
import http.client
import http.server
import itertools
import json
import os
import re
import selectors
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from lib.clients import CLIENT
from lib.federation import API, HONEST, escape, in_room, ports, tls_files
from lib.hostile import Hostile, client_tls, redacted, signature
from lib.scenarios import Background, program, require, spawn


def each(work, items, at_once=8):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def use_few_cores(count=3):
    """For the servers that start from now on. Some of their pools have a thread for each core."""
    cores = sorted(os.sched_getaffinity(0))
    first = os.getpid() % len(cores)
    os.sched_setaffinity(0, (cores + cores)[first:first + count])


def limit_descriptors(server, most):
    """The server runs with this soft and hard limit on open files."""
    def launch():
        with open(server.log, "ab") as log:
            command = ["prlimit", f"--nofile={most}:{most}", program("roomstate"), "serve", *server.flags]
            server.process = spawn(command, stdout=log, stderr=log)
    server.launch = launch


def create_rooms(server, count, **wishes):
    def create(number):
        body = {"creator": server.user, "txn_id": f"{time.time()}-{number}"} | wishes
        return server.ok("a new room", f"{API}/rooms", body, 60).json["room_id"]
    return each(create, range(count), 4)


def loaded_rooms(server):
    return int(float(re.search(r"^roomstate_loaded_rooms (\S+)", server.call("/metrics").body.decode(), re.MULTILINE).group(1)))


def keep_polling(port, path, count, headers=None):
    """So many clients, each of which repeats one long poll on a connection of its own, until that is closed."""
    lines = "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
    request, clients = f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{lines}\r\n".encode(), selectors.DefaultSelector()
    for _ in range(count):
        (client := socket.create_connection((HONEST, port))).sendall(request)
        clients.register(client, selectors.EVENT_READ)

    def repeat():
        while True:
            for key, _ in clients.select():
                with contextlib.suppress(OSError):
                    if key.fileobj.recv(1 << 16).startswith(b"HTTP/1.1 200"):
                        key.fileobj.sendall(request)
                        continue
                clients.unregister(key.fileobj)
                key.fileobj.close()
    Background(repeat)


def read_steadily(port, path, bytes_per_second):
    """Reads an answer without a pause, as a slow link would. Returns its status, the bytes read, and whether that was all."""
    connection = http.client.HTTPConnection(HONEST, port)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.sock.connect((HONEST, port))
    connection.request("GET", path)
    response, count = connection.getresponse(), 0
    began, length = time.monotonic(), response.getheader("Content-Length")
    try:
        while piece := response.read(1 << 14):
            count += len(piece)
            time.sleep(max(0, began + count / bytes_per_second - time.monotonic()))
    except (OSError, http.client.HTTPException):
        return response.status, count, False
    return response.status, count, length is None or count == int(length)


class Trickle:
    """A reverse proxy before a resident that has not started yet. Of one endpoint's answers it passes on a byte a second."""

    def __init__(self, resident, endpoint):
        self.under_way, trickle, port = set(), self, next(ports)
        resident.flags[resident.flags.index("--listen") + 1] = f"{HONEST}:{port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                with contextlib.suppress(OSError, http.client.HTTPException):
                    link = http.client.HTTPSConnection(HONEST, port, context=client_tls(), timeout=30)
                    link.request(self.command, self.path, body, dict(self.headers))
                    reply = link.getresponse()
                    answer = reply.read()
                    link.close()
                    self.send_response_only(reply.status)
                    self.send_header("Content-Type", reply.getheader("Content-Type", ""))
                    self.send_header("Content-Length", len(answer))
                    self.end_headers()
                    if reply.status != 200 or not self.path.split("?")[0].endswith(f"/{endpoint}"):
                        return self.wfile.write(answer)
                    trickle.under_way.add(self)
                    for place in range(len(answer)):
                        self.wfile.write(answer[place:place + 1])
                        time.sleep(1)
                trickle.under_way.discard(self)

            do_POST = do_PUT = do_GET

            def log_message(self, *_):
                pass

        class Listener(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*tls_files()[1:])
        listener = Listener((HONEST, resident.port), Handler)
        listener.socket = context.wrap_socket(listener.socket, server_side=True, do_handshake_on_connect=False)
        Background(listener.serve_forever)


def crowd(port, count, is_over):
    """Waves of so many clients, about two a second. Each client asks one harmless question, and all leave together."""
    while not is_over():
        with contextlib.ExitStack() as wave:
            with contextlib.suppress(OSError):
                for _ in range(count):
                    client = wave.enter_context(socket.create_connection((HONEST, port), 2))
                    client.sendall(b"GET /_matrix/client/versions HTTP/1.1\r\nHost: localhost\r\n\r\n")
            time.sleep(0.1)
        time.sleep(0.3)


def keep_posting(server, next_request, is_over, pause=0.03):
    """Posts `next_request()`, a path and a body, over one connection to the local API. Returns the statuses."""
    connection, statuses = http.client.HTTPConnection(HONEST, server.api_port, timeout=20), collections.Counter()
    while not is_over():
        path, body = next_request()
        try:
            connection.request("POST", path, json.dumps(body | {"txn_id": os.urandom(8).hex()}))
            (response := connection.getresponse()).read()
            statuses[response.status] += 1
        except (OSError, http.client.HTTPException):
            connection.close()
        time.sleep(pause)
    return statuses


def delete_in_turn(server, rooms, is_over):
    """Deletes and undeletes each room, over one connection to the local API. Any answer will do."""
    connection = http.client.HTTPConnection(HONEST, server.api_port, timeout=20)
    for room in itertools.takewhile(lambda _: not is_over(), rooms):
        for method, path in ("DELETE", f"{API}/rooms/{escape(room)}"), ("POST", in_room(room, "undelete")):
            try:
                connection.request(method, path)
                connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()
            time.sleep(0.1)


def require_running(server):
    reasons = [line for line in server.log.read_text().splitlines() if line.startswith("error:")]
    require(not server.has_exited(), f"{server} exits with {server.process.poll()}: {''.join(reasons)[:170]}")


def fill_state(server, room, sender, megabytes):
    for number in range(megabytes * 50 // 3):
        server.send(room, "org.example.large", {"text": "x" * 60_000}, state_key=str(number), sender=sender)


def hang_up(person, method, path, body, after):
    """Sends a whole request of the client API, and loses the connection so many seconds later."""
    connection = http.client.HTTPConnection(HONEST, person.server.client_port)
    connection.request(method, CLIENT + path, json.dumps(body).encode(), {"Authorization": f"Bearer {person.token}"})
    time.sleep(after)
    connection.close()


class Invitee(Hostile):
    """An honest server that speaks only Matrix, and is in no room. It signs invites, and notes which of them stand."""

    def __init__(self):
        super().__init__()
        self.agent, self.answer, self.invited_to = "Synapse", self._take, set()

    def _take(self, path, request):
        if "/v2/invite/" in path:
            event = json.loads(request)["event"]
            event.pop("unsigned", None)
            event["signatures"][self.name] = {self.key_id: signature(self.key, redacted(event))}
            self.invited_to.add(event["room_id"])
            return {"event": event}
        if "/v1/send/" in path:
            self.invited_to -= {it["room_id"] for it in json.loads(request)["pdus"] if it["content"].get("membership") == "leave"}
            return {"pdus": {}}
