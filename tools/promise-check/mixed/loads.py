"""What the clients do while the faults go on."""

from __future__ import annotations

import random
import subprocess
import time
from collections.abc import Callable
from functools import partial

from .clients import NUMBERS, Home, Operator, User
from .cluster import API, Server, q
from .record import IN_DOUBT, REGISTER, Line
from .stage import Stage

LOADS = ["talk", "registers", "redact", "churn", "moderate", "private", "accounts", "levels", "visitors", "notes", "victims", "bursts", "pages", "creation", "moderators"]


class Loads(Stage):
    def retry(self, rng: random.Random, ask: Callable[..., Line]) -> Line:
        """Repeats a request under its transaction ID. Some clients hang up at once, and some give up."""
        for attempt in range(rng.choice((2, 30, 30))):
            line = ask(rng.uniform(0.001, 0.03) if attempt == 0 and rng.random() < 0.1 else 15)
            if line["code"] not in (*IN_DOUBT, 401) or self.calm.wait(0.5):
                break
        return line

    def talk(self, rng: random.Random, user: User | Operator) -> None:
        room, txn = self.room(rng), self.txn()
        if rng.random() < 0.12 and (own := [it for it in self.said[-600:] if it["user"] == user.label]):
            room, txn = (old := rng.choice(own))["room"], old["txn"]
        if (line := self.retry(rng, lambda timeout: user.send(room, txn, timeout)))["code"] == 200:
            self.said.append(line)
            if rng.random() < 0.3:
                user.event(room, line["event"]) if isinstance(user, User) else user.state_at(room, line["event"])
            elif rng.random() < 0.1 and isinstance(user, User):
                user.scroll(room, pages=1, limit=20)
        self.rest(rng, 2)

    def registers(self, rng: random.Random, user: User) -> None:
        room = self.room(rng)
        if rng.random() < 0.4:
            user.put(room, next(NUMBERS))
            user.get(room, REGISTER, user.server.label)
        else:
            key = rng.choice(self.servers).label
            rng.choice((user.get, user.get, Operator(user.server).entry))(room, REGISTER, key) if rng.random() < 0.7 else user.state(room)
        self.rest(rng, 2)

    def redact(self, rng: random.Random, server: Home) -> None:
        self.rest(rng, 8)
        if self.said and not self.calm.is_set():
            old, user, txn = rng.choice(self.said[-60:]), rng.choice((server.a, server.op)), self.txn()
            if self.retry(rng, lambda timeout: user.redact(old["room"], old["event"], txn, timeout))["code"] == 200:
                server.a.event(old["room"], old["event"])

    def notes(self, rng: random.Random, user: User) -> None:
        """State events with words, which are soon redacted."""
        self.rest(rng, 8)
        room, key, words = self.room(rng), str(rng.randrange(6)), f"words-{self.txn()}."
        call, answer = user.call("PUT", f"rooms/{q(room)}/state/org.check.note/{key}", {"body": words})
        user.note("note", call, room=room, event=answer.get("event_id"), text=words)
        self.rest(rng, 3)
        if call["code"] == 200 and rng.random() < 0.7:
            txn = self.txn()
            self.retry(rng, lambda timeout: user.redact(room, answer["event_id"], txn, timeout))
        rng.choice(self.servers).op.entry(room, "org.check.note", key)

    def victims(self, rng: random.Random) -> None:
        """A new user joins and talks without a pause. Any server bans or kicks it once, and nobody undoes that."""
        room, home, judge = self.room(rng), rng.choice(self.servers).op, rng.choice(self.servers).op
        victim, txn = f"@v{next(NUMBERS)}:{home.server.name}", self.txn()
        if self.retry(rng, lambda timeout: home.change(room, victim, victim, "join", txn, timeout))["code"] != 200:
            return self.rest(rng, 1)

        def remove(rng: random.Random) -> None:
            txn, membership = self.txn(), rng.choice(("ban", "ban", "leave"))
            self.calm.wait(rng.uniform(0, 3))
            self.retry(rng, lambda timeout: judge.change(room, judge.id, victim, membership, txn, timeout))
        removing = self.spawn(remove)
        self.removed.append((room, victim))
        for _ in range(14):
            home.send_as(room, victim, self.txn())
            rng.choice(self.servers).op.entry(*(old := rng.choice(self.removed[-4:]))[:1], "m.room.member", old[1], 2)
            if self.calm.wait(0.25):
                break
        removing.join()

    def bursts(self, rng: random.Random) -> None:
        """One server sends enough to make a far branch, if it is cut off."""
        if not self.calm.wait(rng.uniform(10, 40)):
            cut_off = [it for line in self.cluster.record[-20000:] if "others" in line and id(line) in self.cluster.cuts for it in line["servers"]]
            user, room = rng.choice([it for it in self.residents if it.label in cut_off] or self.residents).op, rng.choice(self.rooms[1:3])
            self.each(lambda _: self.calm.is_set() or user.send(room, self.txn(), 3), range(1200))

    def pages(self, rng: random.Random, server: Home) -> None:
        self.rest(rng, 10)
        room, draw = self.room(rng), rng.random()
        server.op.entries(room) if draw < 0.4 else server.op.messages(room, 0.5) if draw < 0.5 else server.op.export_more(room)

    def creation(self, rng: random.Random) -> None:
        """Rooms of the local API, under a transaction ID. Old requests are repeated."""
        self.rest(rng, 6)
        server, txn = rng.choice(self.replicas), f"room-{rng.randrange(8)}"

        def create(timeout: float) -> Line:
            call, answer = server.call("POST", f"{API}/rooms", {"creator": server.user, "txn_id": txn}, timeout)
            return server.op.note("new room", call, name=txn, room_id=answer.get("room_id"))
        self.retry(rng, create)

    def churn(self, rng: random.Random, user: User) -> None:
        """An ordinary user comes, talks and goes."""
        room = self.room(rng)
        for change in rng.choice((["join", "send"], ["send"], ["send", "send"], ["leave"], ["leave", "join", "send"], ["join", "send", "leave"])):
            if change == "send":
                self.retry(rng, partial(user.send, room, self.txn()))
            elif change == "join" and user.server in self.visitors[1:] and room != self.rooms[1]:  # a client's join would make it a resident
                body = {"user": user.id, "via": [it.name for it in rng.sample(self.residents, 2)], "until": "verified"}
                call, answer = Operator(user.server).call(room, "join?stream=false", body, 60)
                user.note("member", call | {"code": 502} if answer.get("error") and call["code"] == 200 else call, room=room, change="join", target=user.id,
                          status={key: answer.get(key) for key in ("stage", "event_id", "error", "withdrawn", "maybe_saved")})
            elif user.member(room, change, via=self.makers[room].name)["code"] == 200 and rng.random() < 0.5:
                user.joined_rooms()
        self.rest(rng, 4)

    def moderate(self, rng: random.Random, server: Home) -> None:
        self.rest(rng, 10)
        room, victim, txn = self.room(rng), rng.choice([server, rng.choice(self.everybody)]).b, self.txn()
        change = rng.choice(("ban", "kick", "kick", "unban", "unban", "unban", "operator's ban"))
        if self.calm.is_set():
            return
        line = self.retry(rng, lambda timeout: server.op.ban(room, victim.id, txn, timeout)) if " " in change else server.a.member(room, change, victim.id)
        if line["code"] == 200:
            victim.send(room, self.txn())
            server.a.get(room, "m.room.member", victim.id)

    def levels_load(self, rng: random.Random) -> None:
        """The room's maker changes something harmless in the power levels."""
        self.rest(rng, 10)
        self.set_level(self.room(rng), "@nobody:nowhere.invalid", rng.randrange(40))

    def set_level(self, room: str, user: str, level: int) -> Line:
        with self.level_locks[room]:
            maker, txn, further = self.makers[room], self.txn(), self.further_levels[room]
            further.pop(user, None)
            further |= {user: level} if level else {}
            body = {"txn_id": txn, "sender": maker.a.id, "type": "m.room.power_levels", "state_key": "",
                    "content": {"users": self.levels(maker, self.versions[room])["users"] | further}}

            def ask() -> Line:
                call, answer = maker.op.call(room, "send", body)
                return maker.op.note("levels", call, room=room, event=answer.get("event_id"), target=user, level=level, renewed=answer.get("renewed"))
            return self.persist(ask, 100)

    def moderators(self, rng: random.Random) -> None:
        """A new moderator bans somebody and redacts a message. Once the room's maker has both, that takes its power."""
        room, home = self.room(rng), rng.choice(self.servers).op
        maker, user, spammer = self.makers[room], f"@m{next(NUMBERS)}:{home.server.name}", f"@spammer{next(NUMBERS)}:nowhere.invalid"

        def step(ask: Callable[..., Line], seen_by: Server) -> str | None:
            txn = self.txn()
            if (line := self.persist(lambda: ask(txn), 20))["code"] == 200:
                while Operator(seen_by).call(room, f"state/{q(line['event'])}?inline=false")[0]["code"] != 200:
                    if self.calm.wait(0.3):
                        return None
                return line["event"]
            return None

        def talk_on(rng: random.Random) -> None:
            for _ in range(8):
                home.send_as(room, user, self.txn())
                time.sleep(0.1)
        if self.calm.wait(rng.uniform(0, 2)) or not (step(lambda txn: home.change(room, user, user, "join", txn), maker) and step(lambda _: self.set_level(room, user, 50), home.server)):
            return
        time.sleep(0.7)
        if not (ban := step(lambda txn: home.change(room, user, spammer, "ban", txn), maker)):
            return
        redaction, old = None, [it["event"] for it in self.said[-300:] if it["room"] == room][:1]
        if old:
            (as_moderator := Operator(home.server)).id = user
            redaction = step(lambda txn: as_moderator.redact(room, old[0], txn), maker)
        how = rng.choice(("demote", "demote", "mute", "leave", "ban"))
        talker = self.spawn(talk_on)
        removal = step(lambda txn: maker.op.change(room, maker.a.id, user, how, txn) if how in ("leave", "ban") else self.set_level(room, user, -(how == "mute")), maker)
        self.cluster.note("moderator", server=maker.label, room=room, moderator=user, spammer=spammer, ban=ban, redaction=redaction, how=how, removal=removal)
        talker.join()

    def private_rooms(self, rng: random.Random, user: User) -> None:
        """Closed rooms of a few servers, made while the faults go on: invite, accept or decline, talk, leave, be invited again."""
        self.rest(rng, 3)
        draw, joined, invites = rng.random(), sorted(user.joined), sorted(user.invites)
        own = [room for room in joined if self.private.get(room) is user]
        if self.calm.is_set():
            return
        if invites:
            room = rng.choice(invites)
            if user.member(room, "join" if draw < 0.8 else "leave")["code"] == 200 and draw < 0.8:
                user.send(room, self.txn())
        elif sum(it is user for it in list(self.private.values())) < 2 and (draw < 0.1 or not own):
            call, answer = user.call("POST", "createRoom", {"preset": "private_chat", "room_version": str(version := rng.choice((10, 12, 12))), "initial_state": [
                {"type": "m.room.history_visibility", "content": {"history_visibility": (visibility := rng.choice(("shared", "joined")))}}]})
            if user.note("create", call, room=answer.get("room_id"), visibility=visibility)["code"] == 200:
                self.versions[answer["room_id"]], self.private[answer["room_id"]] = version, user
        elif draw < 0.35 and own:
            user.member(room := rng.choice(own), "invite", random.Random(room + str(rng.randrange(3))).choice([it for it in self.servers if it.c is not user]).c.id)
        elif draw < 0.5 and (others := [room for room in joined if room not in own]):
            user.member(rng.choice(others), "leave")
        elif joined:
            room, txn = rng.choice(joined), self.txn()
            self.retry(rng, lambda timeout: user.send(room, txn, timeout))

    def accounts(self, rng: random.Random, server: Home, tokens: list[str], aliases: list[str]) -> None:
        self.rest(rng, 6)
        user, draw = server.a, rng.random()
        if draw < 0.15:
            call, answer = user.log_in()
            user.note("login", call, token=answer.get("access_token"))
            tokens += [answer["access_token"]] if call["code"] == 200 else []
        elif draw < 0.25 and tokens:
            user.note("logout", user.raw("POST", "logout", {}, token := rng.choice(tokens))[0], token=token)
        elif draw < 0.4:
            aliases.append(alias := f"#a{next(NUMBERS)}:{server.name}")
            user.note("alias", user.call("PUT", f"directory/room/{q(alias)}", {"room_id": self.rooms[0]})[0], token=alias)
        elif draw < 0.5 and aliases:
            user.note("unalias", user.call("DELETE", f"directory/room/{q(alias := rng.choice(aliases))}")[0], token=alias)
        else:
            self.read_accounts(server, tokens[-3:], aliases[-3:])

    def read_accounts(self, server: Home, tokens: list[str], aliases: list[str]) -> None:
        for token in tokens:
            server.a.note("whoami", server.a.raw("GET", "account/whoami", token=token)[0], token=token)
        for alias in aliases:
            server.a.note("resolve", server.a.raw("GET", f"directory/room/{q(alias)}")[0], token=alias)

    def watch(self, rng: random.Random, server: Home) -> None:
        room, draw = self.room(rng), rng.random()
        if draw < 0.45:
            server.op.timeline(room)
        elif draw < 0.9:
            server.op.present(rng.choice((room, rng.choice(self.rooms))))
        elif self.said:
            line, answer = server.op.state_at((old := rng.choice(self.said))["room"], old["event"])
            if line["code"] == 200 and draw > 0.98 and answer.get("history"):
                self.verify(rng, server, line, answer)
        self.calm.wait(rng.uniform(0, 1))

    def verify(self, rng: random.Random, server: Home, line: Line, answer: Line) -> None:
        call, certificate = server.call("GET", answer["history"], raw=True)
        if call["code"] == 200:
            (file := self.args.out / f"certificate-{server.label}").write_bytes(certificate)
            done = subprocess.run([self.cluster.program, "verify", file, "--keys", self.args.out / "keys.json", "--at", line["event"], "--json"], capture_output=True, text=True, check=False)
            self.cluster.note("verify", call, good=done.returncode == 0 and line["state_hash"] in done.stdout, said=(done.stdout + done.stderr)[-300:], event=line["event"])

    def listen(self, rng: random.Random, user: User, limit: int, state_after: int) -> None:
        line = user.sync(limit, state_after)
        for room, it in line["rooms"].items():
            if it["limited"] and line["since"] and it["prev"] and it["section"] == "join":
                user.scroll(room, it["prev"], line["since"], filling=True)
        time.sleep(0.15 if line["code"] == 200 else 0.5)
        if rng.random() < 0.005:  # a client that comes back late
            self.calm.wait(rng.uniform(5, 25))
