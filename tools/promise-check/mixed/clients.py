"""The clients. They record what they send and get, and judge nothing."""

from __future__ import annotations

import base64
import hashlib
import itertools
import json
import threading
import time
from collections.abc import Iterable
from typing import Any

from .cluster import API, CLIENT, Cluster, Server, q, query
from .record import IN_DOUBT, REGISTER, Line

NUMBERS = itertools.count(1)


def event_id(event: Line, version: int) -> str:
    new, whole = version >= 11, event["content"]
    kept = {"m.room.member": ["membership", "join_authorised_via_users_server"], "m.room.create": list(whole) if new else ["creator"],
            "m.room.join_rules": ["join_rule", "allow"], "m.room.history_visibility": ["history_visibility"], "m.room.redaction": ["redacts"] * new,
            "m.room.power_levels": ["ban", "events", "events_default", "kick", "redact", "state_default", "users", "users_default"] + ["invite"] * new}
    top = ["auth_events", "depth", "hashes", "origin_server_ts", "prev_events", "room_id", "sender", "state_key", "type"] + ["membership", "origin", "prev_state"] * (not new)
    bare = {key: event[key] for key in top if key in event} | {"content": {key: whole[key] for key in kept.get(event["type"], ()) if key in whole}}
    digest = hashlib.sha256(json.dumps(bare, ensure_ascii=False, separators=(",", ":"), sort_keys=True).encode()).digest()
    return "$" + base64.urlsafe_b64encode(digest).decode().rstrip("=")


def item(event: Line, name: str | None = None) -> list[Any]:
    """An event as it is recorded: ID, type, state key, and the one value of its content that the checks need."""
    content = event.get("content", {})
    value = next((content[key] for key in ("body", "n", "membership", "redacts") if key in content), event.get("redacts"))
    if "org.roomstate.removes" in event.get("unsigned", {}):
        return [None, event["type"], event.get("state_key"), None]
    return [name or event.get("event_id"), event["type"], event.get("state_key"), value]


class User:
    """A Matrix client."""

    def __init__(self, server: Server, name: str) -> None:
        self.server, self.name, self.label, self.id = server, name, f"{name}@{server.label}", f"@{name}:{server.name}"
        self.token, self.since, self.lock = None, None, threading.Lock()
        self.invites: set[str] = set()
        self.joined: set[str] = set()

    def raw(self, method: str, path: str, body: Line | None = None, token: str | None = None, timeout: float = 15) -> tuple[Line, Any]:
        return self.server.call(method, "/_matrix/client/v3/" + path, body, timeout, CLIENT, token)

    def call(self, method: str, path: str, body: Line | None = None, timeout: float = 15) -> tuple[Line, Any]:
        call, answer = self.raw(method, path, body, token := self.token, timeout)
        if call["code"] == 401:
            with self.lock:
                if token == self.token:
                    self.note("logged out", call)
                    self.enter()
        return call, answer

    def note(self, kind: str, call: Line, **more: Any) -> Line:
        return self.server.cluster.note(kind, call, user=self.label, **more)

    def log_in(self, device: str | None = None) -> tuple[Line, Any]:
        body = {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": self.name}, "password": "password of " + self.name}
        return self.raw("POST", "login", body | ({"device_id": device} if device else {}))

    def enter(self) -> Line:
        if self.token:
            call, answer = self.log_in("MAIN")
        if not self.token or call["code"] == 403:
            session = {"session": f"the-session-of-{self.name}-{next(NUMBERS)}"}
            self.raw("POST", "register", {"auth": session | {"type": "m.login.registration_token", "token": self.server.token_for(self.name)}})
            call, answer = self.raw("POST", "register", {"auth": session | {"type": "m.login.dummy"}, "username": self.name,
                                                         "password": "password of " + self.name, "device_id": "MAIN"})
        self.token = answer.get("access_token", self.token)
        return self.note("enter", call)

    def send(self, room: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call("PUT", f"rooms/{q(room)}/send/m.room.message/{txn}", {"msgtype": "m.text", "body": f"words-{txn}."}, timeout)
        return self.note("send", call, room=room, txn=txn, event=answer.get("event_id"))

    def redact(self, room: str, target: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call("PUT", f"rooms/{q(room)}/redact/{q(target)}/{txn}", {"reason": txn}, timeout)
        return self.note("redact", call, room=room, txn=txn, target=target, event=answer.get("event_id"))

    def put(self, room: str, n: int, timeout: float = 15) -> Line:
        call, answer = self.call("PUT", f"rooms/{q(room)}/state/{REGISTER}/{self.server.label}", {"n": n}, timeout)
        return self.note("put", call, room=room, key=self.server.label, n=n, event=answer.get("event_id"))

    def get(self, room: str, kind: str, key: str) -> Line:
        call, answer = self.call("GET", f"rooms/{q(room)}/state/{kind}/{q(key)}?format=event")
        return self.note("get", call, room=room, type=kind, key=key, items=[item(answer)] if call["code"] == 200 else [])

    def event(self, room: str, name: str) -> Line:
        call, answer = self.call("GET", f"rooms/{q(room)}/event/{q(name)}")
        return self.note("event", call, room=room, event=name, items=[item(answer)] if call["code"] == 200 else [])

    def state(self, room: str, **more: Any) -> Line:
        call, answer = self.call("GET", f"rooms/{q(room)}/state")
        return self.note("state", call, room=room, items=[item(it) for it in answer] if call["code"] == 200 else [], **more)

    def member(self, room: str, change: str, target: str | None = None, via: str | None = None, timeout: float = 40) -> Line:
        path = f"join/{q(room)}" + query(via=via) if change == "join" else f"rooms/{q(room)}/{change}"
        call, _ = self.call("POST", path, {"user_id": target} if target else {}, timeout)
        return self.note("member", call, room=room, change=change, target=target or self.id)

    def joined_rooms(self, **more: Any) -> Line:
        call, answer = self.call("GET", "joined_rooms")
        return self.note("joined rooms", call, rooms=answer.get("joined_rooms"), **more)

    def scroll(self, room: str, start: str | None = None, to: str | None = None, pages: int = 100, limit: int = 300, **more: Any) -> Line:
        began, first = self.server.cluster.now(), start
        items: list[Any] = []
        for _ in range(pages):
            call, answer = self.call("GET", f"rooms/{q(room)}/messages" + query(dir="b", limit=limit, to=to, **{"from": start}))
            items += map(item, answer.get("chunk", ()))
            if not (start := answer.get("end")):
                break
        return self.note("scroll", call | {"t0": began}, room=room, items=items, start=first, to=to, whole=call["code"] == 200 and not start, **more)

    def sync(self, limit: int, state_after: int, timeout: float = 2000) -> Line:
        wishes = json.dumps({"room": {"timeline": {"limit": limit}}})
        call, answer = self.call("GET", "sync" + query(timeout=timeout, filter=wishes, since=self.since, use_state_after="true" if state_after else None))
        rooms = {}
        for section, listed in answer.get("rooms", {}).items():
            for room, it in listed.items():
                timeline, status = it.get("timeline", {}), it.get("account_data", {}).get("events")
                rooms[room] = {"section": section, "limited": timeline.get("limited"), "prev": timeline.get("prev_batch"), "after": "state_after" in it,
                               "items": [item(event) for event in timeline.get("events", ())],
                               "state": [item(event) for event in it.get("state_after", it.get("state", {})).get("events", ())],
                               "status": status and {key: status[0]["content"].get(key) for key in ("caught_up", "unavailable")}}
                (self.invites.add if section == "invite" else self.invites.discard)(room)
                (self.joined.add if section == "join" else self.joined.discard)(room)
        line = self.note("sync", call, since=self.since, rooms=rooms)
        self.since = answer.get("next_batch", self.since)
        return line


class Operator:
    """A program on the local API."""

    def __init__(self, server: Server) -> None:
        self.server, self.label, self.id = server, "op@" + server.label, server.user
        self.tokens: dict[str | tuple[str, str], str | None] = {}

    def call(self, room: str, path: str, body: Line | None = None, timeout: float = 15, **more: Any) -> tuple[Line, Any]:
        return self.server.call("GET" if body is None else "POST", f"{API}/rooms/{q(room)}/{path}", body, timeout, **more)

    def note(self, kind: str, call: Line, **more: Any) -> Line:
        return self.server.cluster.note(kind, call, user=self.label, **more)

    def send(self, room: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call(room, "send", {"txn_id": txn, "sender": self.id, "type": "m.room.message", "content": {"body": f"words-{txn}."}}, timeout)
        return self.note("send", call, room=room, txn=txn, event=answer.get("event_id"), copies=answer.get("copies"))

    def redact(self, room: str, target: str, txn: str, timeout: float = 15) -> Line:
        body = {"txn_id": txn, "sender": self.id, "type": "m.room.redaction", "content": {"redacts": target, "reason": txn}}
        call, answer = self.call(room, "send", body, timeout)
        return self.note("redact", call, room=room, txn=txn, target=target, event=answer.get("event_id"), copies=answer.get("copies"))

    def ban(self, room: str, target: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call(room, "membership", {"txn_id": txn, "sender": self.id, "user_id": target, "membership": "ban", "reason": txn}, timeout)
        return self.note("member", call, room=room, txn=txn, change="ban", target=target, event=answer.get("event_id"), copies=answer.get("copies"))

    def join(self, room: str, via: Iterable[Server], until: str) -> Line:
        call, answer = self.call(room, "join?stream=false", {"user": self.id, "via": [it.name for it in via], "until": until}, 60)
        return self.note("join", call, room=room, status={key: answer.get(key) for key in ("stage", "basis", "chosen_by", "event_id", "state_hash", "error", "maybe_saved")})

    def present(self, room: str, inline: bool = False, **more: Any) -> tuple[Line, Any]:
        call, answer = self.call(room, "state" + query(inline=str(inline).lower()))
        fields = {key: answer.get(key) for key in ("heads", "state_hash", "caught_up", "heard", "waiting", "unmerged", "member")}
        return self.note("present", call, room=room, **fields, **more), answer

    def state_at(self, room: str, name: str, inline: bool = False) -> tuple[Line, Any]:
        call, answer = self.call(room, f"state/{q(name)}" + query(inline=str(inline).lower()))
        return self.note("state at", call, room=room, event=name, state_hash=answer.get("state_hash"), status=answer.get("status")), answer

    def entry(self, room: str, kind: str, key: str, timeout: float = 15) -> Line:
        call, answer = self.call(room, "entry" + query(type=kind, state_key=key, inline="false"), timeout=timeout)
        items = [item(answer["event"], answer.get("entry"))] if call["code"] == 200 and answer.get("event") else []
        return self.note("entry", call, room=room, type=kind, key=key, items=items, member=answer.get("member"), heads=answer.get("heads"))

    def timeline(self, room: str) -> Line:
        call, answer = self.call(room, "timeline" + query(limit=200, **{"from": (since := self.tokens.get(room))}))
        events = answer.get("events", ()) if call["code"] == 200 else ()
        self.tokens[room] = answer.get("next", since)
        return self.note("timeline", call, room=room, since=since, limited=answer.get("limited"), items=[item(it["event"], it["event_id"]) for it in events],
                         hashes=[it.get("state_hash") for it in events], member=answer.get("member"))

    def change(self, room: str, sender: str, target: str, membership: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call(room, "membership", {"txn_id": txn, "sender": sender, "user_id": target, "membership": membership, "reason": txn}, timeout)
        return self.note("victim", call, room=room, txn=txn, change=membership, target=target, event=answer.get("event_id"))

    def send_as(self, room: str, sender: str, txn: str, timeout: float = 15) -> Line:
        call, answer = self.call(room, "send", {"txn_id": txn, "sender": sender, "type": "m.room.message", "content": {"body": f"words-{txn}."}}, timeout)
        return self.note("victim", call, room=room, txn=txn, change="send", target=sender, event=answer.get("event_id"))

    def entries(self, room: str) -> Line:
        items, path, began = [], f"{API}/rooms/{q(room)}/entries?events=true", self.server.cluster.now()
        first: Line = {}
        rows = []
        while path:
            call, answer = self.server.call("GET", path)
            first, path = first or answer, answer.get("next")
            rows += answer.get("state", ())
            items += [item(event, row[2]) for event, row in zip(answer.get("events") or (), answer.get("state", ())) if row[0] == "org.check.note"]
        digest = hashlib.sha256(json.dumps(sorted(rows)).encode()).hexdigest()[:16]
        return self.note("entries", call | {"t0": began}, room=room, items=items, state_hash=first.get("state_hash"), digest=digest, counts=[len(rows), first.get("entries")])

    def messages(self, room: str, pause: float = 0, **more: Any) -> Line:
        items: list[Any] = []
        start, began, limited = None, self.server.cluster.now(), False
        for _ in range(400):
            call, answer = self.call(room, "messages" + query(limit=300, **{"from": start}))
            if call["code"] == 200:
                items, limited = items + [item(it["event"], it["event_id"]) for it in answer["events"]], limited or answer.get("limited")
                if not (start := answer.get("next")):
                    break
            elif call["code"] not in IN_DOUBT or not start or self.server.cluster.now() > began + 40:
                break
            time.sleep(pause)
        return self.note("messages", call | {"t0": began}, room=room, items=items, limited=limited, **more)

    def export_more(self, room: str) -> Line:
        call, data = self.call(room, "export" + query(after=self.tokens.get(("export", room))), raw=True)
        if call["code"] == 400 and self.tokens.pop(("export", room), None):  # after a lost disk it asks for a whole one
            return self.export_more(room)
        if call["code"] == 200:
            self.tokens["export", room] = call["next"]
        return self.note("more export", call, room=room, hashes=[json.loads(line)["hashes"]["sha256"][:12] for line in data.splitlines()] if call["code"] == 200 else [])


class Home(Server):
    """A server with its operator and three users: `a` moderates, `b` comes and goes, and `c` has closed rooms."""

    def __init__(self, cluster: Cluster, label: str, role: str) -> None:
        super().__init__(cluster, label, role)
        self.op, self.a, self.b, self.c = Operator(self), User(self, "a"), User(self, "b"), User(self, "c")
