"""A room with a gap. A1's operator crosses it by hand during the faults, and A2 follows A1. Nothing is judged here."""
import json
import random
import time
from functools import partial
from typing import Any
from urllib.parse import quote

from calls import FIELDS, pick
from cluster import API, Server, parsed, path_of
from matrix import Signer
from rooms import Room
from scene import Line, Scene

LENGTH = 150  # of the room beyond the gap


class Gap(Scene):
    def __init__(self, run: Any) -> None:
        self.source = Server(run.cluster, "A1", "lone").set()
        self.follower = Server(run.cluster, "A2", "lone").set(settings=[f"assume.from={self.source.name}", "assume.patience_s=2"])
        super().__init__(run, [self.source, self.follower])
        self.room = Room(self.cluster, "gap", run.rng("gap").choice((10, 11, 12, 12)))
        self.room.generate(run.seed * 10 + 6, "--scale", "0.001", most=6).add_servers(20)
        self.room.keys_file = self.source.pinned = self.follower.pinned = self.cluster.folder / "keys-gap.json"
        self.room.keys_file.write_text(json.dumps(json.loads(self.cluster.keys.read_text()) | self.room.keys))
        self.posted: list[str] = list(self.room.given)

    def set_up(self) -> None:
        self.start_servers()
        for server in self.servers:
            self.run.insist("an import", partial(self.post, server, self.room.given, "/import"))
        joins = []
        for server in self.servers:
            body: Line = {"user_id": server.user, "membership": "join", "txn_id": "enter"}
            body |= {"via": [self.source.name]} if server is self.follower else {}
            joins.append(self.run.insist(f"{server.label}'s user enters", partial(self.send, server, "membership", body))["event"])
        self.posted += joins
        self.write_on(joins)

    def write_on(self, parents: list[str]) -> None:
        """Messages and new display names take turns. Nobody ever gets the first two messages, so the name between them is an outlier."""
        room, signer, names = self.room, Signer(), []
        members = {room.events[name]["sender"]: name for name in room.given[-20:]}
        auth = room.events[room.given[-1]]["auth_events"]
        for number in range(LENGTH + 3):
            user, last = list(members)[number % 19], [room.events[name] for name in parents]
            event: Line = {"type": "m.room.message", "content": {"body": str(number)}}
            if number % 2:
                event = {"type": "m.room.member", "state_key": user, "content": {"membership": "join", "displayname": str(number)}}
            cited = [name for name in auth if number % 2 or room.events[name]["type"] != "m.room.join_rules"]
            event |= {"sender": user, "room_id": room.id, "prev_events": parents, "auth_events": [*cited, members[user]]}
            event |= {key: max(parent[key] for parent in last) + 1 for key in ("depth", "origin_server_ts")}
            parents = [room.see(signer.sign(event, room.version))[0]]
            names += parents
            if number % 2:
                members[user] = names[-1]
        self.hidden, self.beyond, self.due = [names[0], names[2]], names[3:], [names[1], *names[3:]]
        self.state = [row[2] for row in room.resolve(room.lines(room.known), "--at", self.beyond[0], "--with-state")[0]["state"]]

    def post(self, server: Server, names: list[str], path: str = "/events") -> Line:
        call, _ = server.call(API + path, b"".join(line + b"\n" for line in self.room.lines(names)))
        return self.cluster.note("gap post", call, events=names)

    def send(self, server: Server, path: str, body: Line) -> Line:
        call, data = server.call(path_of(self.room, path), body)
        if call["code"] == 200:
            answer = json.loads(data)
            call |= {"event": self.room.see(answer["event"])[0]} | pick(answer, ("assumed", "sources"))
        return self.cluster.note("gap send", call)

    def assume(self) -> Line:
        path = path_of(self.room, "assumptions/state/" + quote(self.beyond[0], safe=""))
        call, data = self.source.call(path, {"state": self.state}, method="PUT")
        return self.cluster.note("gap assume", call | pick(parsed(data), ("standing",)), event=self.beyond[0])

    def ask(self, server: Server, what: str, event: str | None, consent: bool = False, **more: Any) -> Line:
        query: Line = {"assumed": "true" if consent and what != "history" else None}
        query |= {"type": "m.room.create", "state_key": ""} if what == "entry" else {}
        if what == "state":
            path = path_of(self.room, "state/" + quote(event, safe="") if event else "state", **query)
        else:
            path = path_of(self.room, what, at=event, **query)
        call, data = server.call(path)
        answer = parsed(data) if call["code"] in (200, 409) else {}
        certified = bool(answer.get("certificate")) or what == "history" and call["code"] == 200
        return self.cluster.note("gap answer", call | pick(answer, (*FIELDS, "heads", "sources")),
                                 what=what, event=event, consent=consent, certified=certified, **more)

    def load(self) -> None:
        self.writers = [self.spawn(self.feed), self.spawn(self.cross)]
        for server in self.servers:
            self.writers += [self.spawn(work, server, repeat=self.run.calm) for work in (self.speak, self.question, self.survey)]
        self.begin_faults()

    def feed(self, _rng: random.Random) -> None:
        for name in self.due:
            self.persist(self.post, self.source, [name])
            self.posted.append(name)
            self.run.calm.wait(self.run.seconds * 0.7 / LENGTH)

    def cross(self, rng: random.Random) -> None:
        self.run.calm.wait(self.run.seconds * rng.uniform(0.1, 0.25))
        self.until(lambda: self.beyond[0] in self.posted)
        self.persist(self.assume)

    def say(self, server: Server, txn: str) -> Line:
        body = {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}, "txn_id": txn}
        if (line := self.send(server, "send", body))["code"] == 200:
            self.posted.append(line["event"])
        return line

    def speak(self, rng: random.Random, server: Server) -> None:
        self.run.retry(partial(self.say, server, self.run.txn()))
        self.run.calm.wait(rng.uniform(0.5, 3))

    def question(self, rng: random.Random, server: Server) -> None:
        event = rng.choice([None, rng.choice(self.posted[:40]), rng.choice(self.posted), rng.choice(self.posted[-10:])])
        what = rng.choice(("state", "state", "entry", "entries", "history")) if event else "state"
        self.ask(server, what, event, rng.random() < 0.5)
        time.sleep(0.1)

    def survey(self, _rng: random.Random, server: Server) -> None:
        call, data = server.call(path_of(self.room, "timeline", limit=30))
        items = parsed(data).get("events", ()) if call["code"] == 200 else ()
        self.cluster.note("gap timeline", call, items=[[self.room.see(item["event"])[0], bool(item.get("assumed") and item.get("sources"))] for item in items])
        call, data = server.call(path_of(self.room, "export", partial="true"))
        self.cluster.note("gap export", call, events=[self.room.see_line(line)[0] for line in data.splitlines() if call["code"] == 200])
        call, data = server.call(path_of(self.room, "assumptions"))
        self.cluster.note("gap list", call, in_force=[it["event_id"] for it in parsed(data).get("assumptions", ()) if it["standing"] == "in_force"])
        time.sleep(1)

    def has_crossed(self, server: Server) -> bool:
        return self.ask(server, "state", self.beyond[-1], final=True).get("status") == "assumed"

    def end(self, rng: random.Random) -> None:
        for thread in self.writers:
            thread.join()
        for server in self.servers:
            self.until(partial(self.has_crossed, server))
        for server in self.servers:  # cut off, so that it has nothing but its disk
            with self.cluster.cut("cut off beyond a gap", [server]):
                self.run.faults.bounce("kill beyond a gap", [server])
                self.persist(self.ask, server, "state", self.beyond[-1])
            self.until(partial(self.has_crossed, server))
            self.persist(self.ask, server, "state", None)
            self.persist(self.say, server, self.run.txn())
            for event in self.posted[::10]:
                self.ask(server, "state", event)
            self.survey(rng, server)
        self.cluster.note("gap truth", self.room.truth([], []), hidden=self.hidden, beyond=self.beyond)
