"""What the scenarios about Synapse and gaps share: several Synapses with one user each, cuts by port, and reading rooms."""
import base64
import http.client
import json
import os
import signal
import sqlite3
import uuid

from lib.federation import API, HONEST, Server, escape, exchange, in_room, patiently
from lib.scenarios import FOLDER, Background, execute, require, set_up, within
from lib.synapse import UNLIMITED, Synapse


class Home(Synapse):
    """A Synapse with a folder and a key of its own, and one user."""

    def __init__(self, label="S", **settings):
        super().__init__()
        self.label, self.folder = label, self.folder.rename(FOLDER / label)
        self.database, self.port = self.folder / "homeserver.db", int(self.name.rsplit(":", 1)[1])
        self.user, self.token = f"@{label.lower()}:{self.name}", None
        self.configure(**{
            "signing_key": new_signing_key("a"), "rc_room_creation": UNLIMITED, "rc_joins_per_room": UNLIMITED,
            "rc_joins": {"local": UNLIMITED, "remote": UNLIMITED}, "presence": {"enabled": False},
            "rc_invites": {"per_room": UNLIMITED, "per_user": UNLIMITED, "per_issuer": UNLIMITED},
            "rc_federation": {"sleep_limit": 1000, "reject_limit": 1000, "concurrent": 20}} | settings)

    def __str__(self):
        return self.label

    def configure(self, **settings):
        file = self.folder / "homeserver.yaml"
        self.settings = json.loads(file.read_text()) | settings
        file.write_text(json.dumps(self.settings))

    @set_up()
    def start(self):
        super().start()
        self.token = self.token or self.register(self.label.lower())
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def ask(self, method, path, body=None, token=None):
        return self._ask(method, path, body, token or self.token)

    def create(self, version="12", **options):
        return self.call(self.token, "POST", "/createRoom", {"preset": "public_chat", "room_version": version} | options)["room_id"]

    def join(self, room, via, token=None):
        self.call(token or self.token, "POST", f"/join/{escape(room)}?via={via.name}", {})

    def do(self, room, action, token=None, **body):
        return self.in_room(token or self.token, room, "POST", action, body)

    def send(self, room, kind, content, state_key=None, token=None):
        path = f"send/{escape(kind)}/{uuid.uuid4()}" if state_key is None else f"state/{escape(kind)}/{escape(state_key)}"
        return self.in_room(token or self.token, room, "PUT", path, content)["event_id"]

    def tell(self, room, text="hello", token=None):
        return self.send(room, "m.room.message", {"msgtype": "m.text", "body": text}, token=token)

    def rows(self, query, *values):
        with sqlite3.connect(f"file:{self.database}?mode=ro", uri=True, timeout=20) as link:
            return link.execute(query, values).fetchall()

    def has(self, event):
        return bool(self.rows("select 1 from events where event_id = ? and not outlier", event))

    def arrivals(self, room):
        """The room's events in the order in which /sync gives them."""
        return [it for it, in self.rows("select event_id from events where room_id = ? and not outlier order by stream_ordering", room)]

    def entries(self, room):
        return {(kind, key): it for kind, key, it in self.rows("select type, state_key, event_id from current_state_events where room_id = ?", room)}

    def admin(self, method, path, body=None):
        """Synapse's admin API. It needs `make_admin`."""
        connection = http.client.HTTPConnection(HONEST, self.client_port, timeout=60)
        reply = exchange(connection, method, "/_synapse/admin" + path, body and json.dumps(body), {"Authorization": f"Bearer {self.admin_token}"})
        require(reply.status == 200, f"{path} on Synapse gets {reply}")
        return reply.json

    def make_admin(self):
        self.admin_token = self.register("admin")
        with sqlite3.connect(self.database, timeout=20) as link:
            link.execute("update users set admin = 1 where name = ?", [f"@admin:{self.name}"])

    def purge(self, room, up_to):
        """Purges the history before an event."""
        hasattr(self, "admin_token") or self.make_admin()
        purge = self.admin("POST", f"/v1/purge_history/{escape(room)}/{escape(up_to)}", {"delete_local_events": True})["purge_id"]
        require(within(30, lambda: self.admin("GET", f"/v1/purge_history_status/{purge}")["status"] == "complete"), "the purge does not end")


def new_signing_key(name):
    return f"ed25519 {name} " + base64.b64encode(os.urandom(32)).decode().rstrip("=")


def start_together(*servers):
    for it in [Background(server.start) for server in servers]:
        it.result()


def pause(server):
    server.process.send_signal(signal.SIGSTOP)


def resume(server):
    server.process.send_signal(signal.SIGCONT)


def unreachable(*servers):
    """Nobody can connect to these servers' federation ports. It replaces the last such rule."""
    rules = "".join(f"tcp dport {it.port} reject with tcp reset; udp dport {it.port} drop; " for it in servers)
    (FOLDER / "rules").write_text(f"table inet cut\ndelete table inet cut\ntable inet cut {{ chain out {{ type filter hook output priority 0; {rules}}}; }}\n")
    done = execute("nft", "-f", FOLDER / "rules")
    assert done.returncode == 0, done.stderr


def request(server, method, path, body=None):
    connection = http.client.HTTPConnection(HONEST, server.api_port, timeout=60)
    return exchange(connection, method, path, None if body is None else json.dumps(body))


def create(server, version="12", **options):
    return server.ok("a new room", f"{API}/rooms", {"creator": server.user, "join_rule": "public", "room_version": version} | options).json["room_id"]


def has_state(server, room, event):
    return server.call(in_room(room, f"state/{escape(event)}?inline=false&assumed=true")).status == 200


def present(server, room):
    return server.call(in_room(room, "state?inline=false&assumed=true"))


def scrollback(server, room, query=""):
    """All items of `messages`, oldest first."""
    items, token = [], ""
    while token is not None:
        page = server.ok("messages", in_room(room, f"messages?limit=200{query}" + f"&from={token}" * bool(token))).json
        items, token = items + page["events"], page.get("next")
    return items[::-1]


def entries(server, room):
    found, path = {}, in_room(room, "entries?inline=false&assumed=true")
    while path:
        page = server.ok("the entries", path).json
        found, path = found | {(kind, key): it for kind, key, it in page["state"]}, page.get("next")
    return found


def following(label, *sources, patience=2):
    server = Server(label)
    server.flags += [f"--set=assume.from={','.join(it.name for it in sources)}", f"--set=assume.patience_s={patience}"]
    return server


def following_administrators(server, patience=2):
    server.flags += ["--set=assume.administrators=true", f"--set=assume.patience_s={patience}"]
    return server


def basis(server, room, event):
    """`resolved`, `assumed`, or why the server has no state at an event."""
    reply = server.call(in_room(room, f"state/{escape(event)}?inline=false&assumed=true"))
    return {"accepted": "resolved"}.get(found := reply.json.get("status", reply.status), found)


@set_up()
def make_gap(home, room, servers, meanwhile=lambda: None):
    """While the servers are down, the room goes on and Synapse purges its history. Returns the first event after the gap."""
    for server in servers:
        server.kill()
    home.tell(room, "lost")
    meanwhile()
    home.tell(room, "lost")
    kept, last = home.tell(room, "kept"), home.tell(room, "last")
    home.purge(room, kept)
    home.stop()  # its caches still have the events
    home.start()
    start_together(*servers)
    for server in servers:
        require(within(30, lambda: server.state(room, last).status in (200, 409)), f"{server} does not get the newest event")  # noqa: B023
    return kept


def cross_by_hand(server, room, home, latest):
    """Assumes states until `latest` has one. Returns the events at which it has."""
    made = []
    while not has_state(server, room, latest):
        require(len(made) < 8, "the gap takes too many assumptions")
        made.append((server.ok("the gaps", in_room(room, f"gaps/{escape(latest)}")).json["assume_at"] or [latest])[0])
        assume(server, room, made[-1], {"from": home.name})
    return made


def assume(server, room, event, claim):
    reply = patiently(10, lambda: request(server, "PUT", in_room(room, f"assumptions/state/{escape(event)}"), claim))
    require(reply.status == 200 and reply.json["standing"] == "in_force", f"an assumption gets {reply}")


def assumptions(server, room):
    return server.ok("the assumptions", in_room(room, "assumptions")).json["assumptions"]


def withdraw(server, room, event):
    reply = patiently(10, lambda: request(server, "DELETE", in_room(room, f"assumptions/state/{escape(event)}")))
    require(reply.status in (200, 204), f"a withdrawal gets {reply}")


@set_up()
def shared_room(patience=None, **options):
    """A Synapse, a resident and the Synapse's room, in which the resident's user is a moderator. With a `patience`, that Synapse is its source."""
    home = Home()
    server = following("A", home, patience=patience) if patience else Server("A")
    start_together(home, server)
    room = home.create(power_level_content_override={"users": {server.user: 90}}, invite=[server.user], **options)
    server.settle_in(room, [home])
    return home, server, room


def await_state(server, room, event, seconds=50):
    require(within(seconds, lambda: has_state(server, room, event)), f"after {seconds} s {server} has no state at an event of Synapse's")


def await_event(home, event, seconds=30):
    require(within(seconds, lambda: home.has(event)), f"after {seconds} s Synapse lacks an event")


def standing(server, room):
    answer = present(server, room).json
    return f"{server} says caught_up: {answer.get('caught_up')}, waiting: {answer.get('waiting')}"


@set_up()
def room_with_moderator(server, other):
    """A room of the server's, in which the user of a hand-written Matrix server is a moderator. Returns it with that user's auth events."""
    other.agent, room = "Synapse/1", server.create()
    join, _ = other.become_member(server, room)
    return room, [server.send(room, "m.room.power_levels", {"users": {other.user: 50}}, state_key=""), join]


def content(server, room, event):
    return server.ok("an event", in_room(room, f"events/{escape(event)}")).json["content"]
