"""Matrix clients on the replicas, on a resident without replicas and on a member. They judge nothing."""
import json
import random
import time
from functools import partial
from typing import Any
from urllib.parse import quote, urlencode

from cluster import Server, parsed, path_of
from rooms import Room
from scene import Line, Scene

PORT, REGISTRATION_TOKEN, WORDS = 8008, "a-token-for-the-checker", "for members only"


def open_to_clients(server: Server) -> None:
    server.flags += [f"--set=client.listen={server.address}:{PORT}", f"--set=client.registration_token={REGISTRATION_TOKEN}"]


class Client:
    def __init__(self, server: Server, name: str, room: Room) -> None:
        self.server, self.label, self.room, self.token, self.since = server, name, room, "", ""

    def call(self, method: str, path: str, body: Line | None = None) -> tuple[Line, Any]:
        path = path.replace("{room}", quote(self.room.id or "", safe=""))
        call, data = self.server.call("/_matrix/client/v3/" + path, body, method=method, port=PORT, token=self.token)
        return call, parsed(data)

    def note(self, kind: str, call: Line, **more: Any) -> Line:
        return self.server.cluster.note("client " + kind, call, user=self.label, **more)

    def register(self) -> Line:
        session = {"session": "the-session-of-" + self.label}
        call, answer = self.call("POST", "register", {"auth": session | {"type": "m.login.registration_token", "token": REGISTRATION_TOKEN}})
        if call["code"] == 401:
            call, answer = self.call("POST", "register", {
                "auth": session | {"type": "m.login.dummy"}, "username": self.label, "password": "password of " + self.label})
        self.token = answer.get("access_token", "")
        return self.note("register", call)

    def log_in(self) -> Line:
        body = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": self.label}, "password": "password of " + self.label}
        return self.note("login", self.call("POST", "login", body)[0])

    def who_am_i(self) -> Line:
        call, answer = self.call("GET", "account/whoami")
        return self.note("whoami", call, user_id=answer.get("user_id"))

    def create(self) -> Line:
        call, answer = self.call("POST", "createRoom", {"preset": "public_chat", "room_version": str(self.room.version)})
        return self.note("create", call, room_id=answer.get("room_id"))

    def join(self, via: Server) -> Line:
        return self.note("join", self.call("POST", "join/{room}?" + urlencode({"via": via.name}), {})[0])

    def send(self, txn: str) -> Line:
        body = f"{WORDS} {self.server.cluster.now()}"  # differs between retries
        call, answer = self.call("PUT", "rooms/{room}/send/m.room.message/" + txn, {"msgtype": "m.text", "body": body, "txn": txn})
        return self.note("send", call, txn=txn, event=answer.get("event_id"))

    def sync(self) -> Line:
        query = {"timeout": 1500, "filter": json.dumps({"room": {"timeline": {"limit": 100}}})}
        call, answer = self.call("GET", "sync?" + urlencode(query | ({"since": self.since} if self.since else {})))
        timeline = answer.get("rooms", {}).get("join", {}).get(self.room.id, {}).get("timeline", {})
        line = self.note("sync", call, since=self.since, limited=bool(timeline.get("limited")), items=items_of(timeline.get("events", ())))
        self.since = answer.get("next_batch", self.since)
        return line

    def scroll_back(self) -> Line:
        items: list[list[Any]] = []
        query = {"dir": "b", "limit": 500}
        for _ in range(200):
            call, answer = self.call("GET", "rooms/{room}/messages?" + urlencode(query))
            items += items_of(answer.get("chunk", ()))
            if not answer.get("end"):
                break
            query["from"] = answer["end"]
        return self.note("history", call, items=items)

    def pry(self, path: str) -> None:
        call, answer = self.call("GET", path)
        shown = json.dumps(answer)
        self.note("pry", call, path=path, has_token=bool(self.token),
                  leak=WORDS in shown or "m.room." in shown or call["code"] == 200 and str(self.room.id) in shown)


def items_of(events: list[Line]) -> list[list[Any]]:
    return [[event["event_id"], event["content"].get("body")] for event in events]


class Chat(Scene):
    def __init__(self, run: Any) -> None:
        self.resident = Server(run.cluster, "C1", "lone").set()
        self.member = Server(run.cluster, "C2", "member").set(witnesses=run.replicas, notaries=[run.notary])
        super().__init__(run, [self.resident, self.member])
        self.room = Room(self.cluster, "chat", run.rng("chat").choice((10, 11, 12, 12)))
        self.clients = [Client(server, "ada-" + server.label.lower(), self.room) for server in run.replicas + self.servers]
        self.accounts = list(self.clients)
        self.said: list[Line] = []
        self.shown: dict[Client, set[str]] = {client: set() for client in self.clients}
        for client in self.clients:
            open_to_clients(client.server)

    def set_up(self) -> None:
        insist, founder = self.run.insist, self.clients[0]
        self.start_servers()
        for client in self.clients:
            insist(f"{client.label} registers", client.register)
        self.room.id = insist("a client's room", founder.create)["room_id"]
        for client in self.clients[1:]:
            if client.server is self.member:  # a client's own join would make it a resident of so small a room
                body = {"user": self.member.user, "via": [self.resident.name], "until": "verified"}
                insist("C2 joins", lambda body=body: self.member.call(path_of(self.room, "join", stream="false"), body, 50)[0])
            insist(f"{client.label} joins", partial(client.join, founder.server))
            self.said.append(insist(f"{client.label} talks", partial(client.send, self.run.txn())))

    def load(self) -> None:
        self.readers = [self.spawn(self.listen, client, repeat=self.over) for client in self.clients]
        self.writers = [self.spawn(work, client, repeat=self.run.calm) for client in self.clients for work in (self.chat, self.drop_in)]
        self.begin_faults()

    def say(self, client: Client, txn: str) -> Line:
        if (line := client.send(txn))["code"] == 200:
            self.said.append(line)
        return line

    def chat(self, rng: random.Random, client: Client) -> None:
        own = [line["txn"] for line in self.said[-200:] if line["user"] == client.label]
        self.run.retry(partial(self.say, client, rng.choice(own) if own and rng.random() < 0.2 else self.run.txn()))
        self.run.calm.wait(rng.uniform(0.05, 0.8))

    def listen(self, rng: random.Random, client: Client) -> None:
        line = client.sync()
        self.shown[client] |= {name for name, _ in line["items"]}
        time.sleep(0.05 if line["code"] == 200 else 0.3)
        if rng.random() < (0.002 if line["code"] == 200 else 0.05):  # a client that comes back late
            self.run.calm.wait(rng.uniform(5, 20))

    def drop_in(self, rng: random.Random, host: Client) -> None:
        """Somebody tries to read without an account, registers, tries again, and then perhaps joins and talks."""
        if self.run.calm.wait(rng.uniform(3, 10)):
            return
        guest = Client(host.server, "guest-" + self.run.txn(), self.room)
        rests = ("messages?dir=b", "state", "members", "joined_members", "event/" + quote(self.said[-1]["event"], safe=""))
        paths = ["sync", *("rooms/{room}/" + rest for rest in rests)]
        guest.pry(rng.choice(paths))
        if guest.register()["code"] == 200:
            self.accounts.append(guest)
            for path in paths:
                guest.pry(path)
            if rng.random() < 0.5 and self.run.retry(partial(guest.join, self.resident), 5)["code"] == 200:
                self.run.retry(partial(self.say, guest, self.run.txn()), 5)

    def last_word(self, _rng: random.Random, client: Client) -> None:
        self.persist(self.say, client, self.run.txn())
        for account in self.accounts:
            if account.server is client.server:
                self.persist(account.who_am_i)
                self.persist(account.log_in)

    def export(self, server: Server) -> Line:
        call, data = server.call(path_of(self.room, "export"))
        lines = data.splitlines() if call["code"] == 200 else []
        return self.cluster.note("chat export", call, events=[self.room.see_line(line)[0] for line in lines])

    def has_heard(self, client: Client) -> bool:
        """Whether its server has all that was said. After `limited`, a sync alone does not tell."""
        wanted = {line["event"] for line in self.said} - self.shown[client]
        return not wanted or wanted <= {name for name, _ in client.scroll_back()["items"]}

    def end(self, _rng: random.Random) -> None:
        for thread in self.writers:
            thread.join()
        for thread in [self.spawn(self.last_word, client) for client in self.clients]:
            thread.join()
        for client in self.clients:
            self.until(partial(self.has_heard, client))
        self.persist(self.say, self.clients[0], self.run.txn())
        self.until(lambda: all(self.said[-1]["event"] in shown for shown in self.shown.values()))
        self.over.set()
        for client, reader in zip(self.clients, self.readers):
            reader.join()
            self.persist(client.scroll_back)
            self.persist(client.sync)
            if client.server is not self.member:
                self.persist(self.export, client.server)
        is_member = bool(parsed(self.member.call(path_of(self.room, "state"))[1]).get("member"))
        self.cluster.note("chat truth", self.room.truth([], []), has_member=is_member, clients=[client.label for client in self.clients])
