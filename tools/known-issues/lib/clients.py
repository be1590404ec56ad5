"""Matrix clients of real servers. A `Person` keeps what an ordinary client keeps: a token, timelines and states."""
import http.client
import itertools
import json
import shutil
import time
from urllib.parse import urlencode

from lib.federation import (
    API,
    HONEST,
    Reply,
    Server,
    escape,
    exchange,
    in_room,
    patiently,
    ports,
    start_all,
)
from lib.scenarios import FOLDER, require, set_up, within

CLIENT, TOKEN = "/_matrix/client/v3/", "a-token-for-the-scenarios"
MEMBER = "m.room.member"
_transactions = itertools.count()


def homeserver(label, *more, links=None, flags=(), **options):
    """A server with the client API, not started yet."""
    server = Server(label, *more, **options)
    server.client_port = next(ports)
    server.flags += [f"--set=client.listen={HONEST}:{server.client_port}", f"--set=client.registration_token={TOKEN}", *flags]
    if links:
        links.attach(server)
    return server


@set_up()
def become_member(server, room, via):
    """The operator's join, after which the server stays a member however small the room is."""
    join = server.join(room, [via])
    require(join.reached("verified"), f"the join of {server}: {join}")
    await_fed(server, room)


def await_fed(server, room, seconds=40):
    def is_calm():
        reply = server.call(in_room(room, "timeline?limit=1"))
        it = reply.status == 200 and reply.json.get("member")
        return it and it["feeder"] and not (it["stale"] or it["has_gap"] or it["unconfirmed"])
    require(within(seconds, is_calm), f"{server} is not fed")


def bodies(events):
    return [event["content"]["body"] for event in events if "body" in event["content"]]


class Person:
    def __init__(self, server, name, register=True):
        self.server, self.name, self.id = server, name, f"@{name}:{server.name}"
        self.token = self.since = None
        self.filter, self.states, self.timelines, self.places = {}, {}, {}, {}
        if register:
            with set_up():
                reply = patiently(20, self.try_to_register)
                require(reply.status == 200, f"registering {name} gets {reply}")

    def __str__(self):
        return self.name

    def try_to_register(self, token=None):
        session = {"session": f"the-session-of-{self.name}"}
        reply = self.ask("POST", "register", {"auth": session | {"type": "m.login.registration_token", "token": token or TOKEN}})
        if reply.status == 401:
            reply = self.ask("POST", "register", {"auth": session | {"type": "m.login.dummy"}, "username": self.name, "password": "secret"})
        self.token = reply.json["access_token"] if reply.status == 200 else self.token
        return reply

    def try_to_log_in(self):
        reply = self.ask("POST", "login", {"type": "m.login.password", "user": self.name, "password": "secret"})
        self.token = reply.json["access_token"] if reply.status == 200 else self.token
        return reply

    def ask(self, method, path, body=None, timeout=60, **query):
        query = {name.rstrip("_"): json.dumps(it) if isinstance(it, dict) else it for name, it in query.items() if it is not None}
        connection = http.client.HTTPConnection(HONEST, self.server.client_port, timeout=timeout)
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        return exchange(connection, method, CLIENT + path + "?" * bool(query) + urlencode(query), None if body is None else json.dumps(body), headers)

    def ask_in(self, room, method, path, body=None, **query):
        return self.ask(method, f"rooms/{escape(room)}/{path}", body, **query)

    def ok(self, method, path, body=None, patience=30, **query):
        reply = patiently(patience, lambda: self.ask(method, path, body, **query))
        require(reply.status == 200, f"{self}'s {method} {path.split('/')[-1][:40]} gets {reply}")
        return reply.json

    def ok_in(self, room, method, path, body=None, **query):
        return self.ok(method, f"rooms/{escape(room)}/{path}", body, **query)

    # Acting

    def create(self, **wishes):
        return self.ok("POST", "createRoom", {"preset": "public_chat"} | wishes)["room_id"]

    def join(self, room, via=None):
        return self.ok("POST", f"join/{escape(room)}", {}, server_name=via and via.name)

    def leave(self, room):
        self.ok_in(room, "POST", "leave", {})

    def do(self, room, action, other, **more):
        self.ok_in(room, "POST", action, {"user_id": getattr(other, "id", other)} | more)

    def try_to_say(self, room, text="hello"):
        return self.ask_in(room, "PUT", f"send/m.room.message/t{next(_transactions)}", {"msgtype": "m.text", "body": text})

    def say(self, room, text="hello"):
        return self.ok_in(room, "PUT", f"send/m.room.message/t{next(_transactions)}", {"msgtype": "m.text", "body": text})["event_id"]

    def redact(self, room, event, **body):
        return self.ok_in(room, "PUT", f"redact/{escape(event)}/t{next(_transactions)}", body)["event_id"]

    def put(self, room, kind, content, key=""):
        return self.ok_in(room, "PUT", f"state/{kind}/{escape(key)}", content)["event_id"]

    def set_level(self, room, other, level):
        levels = self.ok_in(room, "GET", "state/m.room.power_levels/")
        levels.setdefault("users", {})[getattr(other, "id", other)] = level
        return self.put(room, "m.room.power_levels", levels)

    # Reading

    def membership(self, room, other):
        reply = self.ask_in(room, "GET", f"state/{MEMBER}/{escape(getattr(other, 'id', other))}")
        return reply.json["membership"] if reply.status == 200 else None

    def sees(self, room, event):
        return self.ask_in(room, "GET", f"event/{escape(event)}").status == 200

    def await_event(self, room, event, seconds=40):
        require(within(seconds, lambda: self.sees(room, event)), f"{self} does not get an event in {seconds} s")

    def scroll(self, room, start=None, to=None, limit=50, direction="b", **more):
        """All pages, in the order in which they come."""
        events = []
        for _ in range(2000):
            page = self.ok_in(room, "GET", "messages", dir=direction, limit=limit, from_=start, to=to, **more)
            events += page["chunk"]
            if not (start := page.get("end")):
                return events
        require(False, "the pages have no end")

    def sync(self, timeout=0, **more):
        """One sync, applied as the specification says. Returns its rooms."""
        answer = self.ok("GET", "sync", since=self.since, timeout_=timeout, filter=self.filter or None, **more)
        self.since = answer["next_batch"]
        rooms = {place: answer.get("rooms", {}).get(place, {}) for place in ("leave", "invite", "join")}
        for place, some in rooms.items():
            for room, news in some.items():
                self.places[room], timeline = place, news.get("timeline", {}).get("events", [])
                self.timelines.setdefault(room, []).extend(timeline)
                for event in news.get("state", {}).get("events", []) + timeline:
                    if "state_key" in event:
                        self.states.setdefault(room, {})[event["type"], event["state_key"]] = event
        return rooms

    def believes(self, room, kind, key=""):
        """The content of an entry, as the syncs so far have left it."""
        return self.states.get(room, {}).get((kind, key), {}).get("content", {})


@set_up()
def replicas(count, *more, **options):
    """Running servers with the client API, each the others' replica."""
    servers = [homeserver(f"R{number}", *more, **options) for number in range(1, count + 1)]
    for server in servers:
        server.name_as("replica", servers)
    start_all(servers)
    return servers


def at_once(*requests):
    """Sends requests, each (person, method, path, body), within a moment of each other and in this order. Returns the replies."""
    connections = []
    for person, method, path, body in requests:
        connection = http.client.HTTPConnection(HONEST, person.server.client_port, timeout=60)
        connection.putrequest(method, CLIENT + path)
        connection.putheader("Authorization", f"Bearer {person.token}")
        connection.putheader("Content-Length", len(json.dumps(body)))
        connection.endheaders()
        connections.append(connection)
    time.sleep(0.2)
    for connection, request in zip(connections, requests):
        connection.send(json.dumps(request[3]).encode())
    replies = [Reply((response := connection.getresponse()).status, response.read()) for connection in connections]
    for connection in connections:
        connection.close()
    return replies


def delete(server, path):
    """A DELETE of the local API."""
    reply = patiently(20, lambda: exchange(http.client.HTTPConnection(HONEST, server.api_port, timeout=30), "DELETE", path, None))
    require(reply.status == 200, f"deleting on {server} gets {reply}")


def take_copy(server):
    """Stops a server, and copies its data folder."""
    server.kill()
    shutil.copytree(server.data, FOLDER / f"old-{server}")


def put_back(server):
    server.wipe()
    shutil.copytree(FOLDER / f"old-{server}", server.data)


def accept_loss(server):
    require(within(20, lambda: server.call(f"{API}/losses/accept", {}).status == 200), f"{server} does not accept its loss")
    server.require_ready()
