"""What the scenarios of `harbor` share: #open-harbor with the notaries A and B, links that drop packets, and readers."""
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from lib.federation import Server, escape, in_room, require_alike
from lib.hostile import canonical, digest, event_id, redacted, signature
from lib.scenarios import (
    FOLDER,
    Background,
    execute,
    program,
    require,
    set_up,
    spawn,
    within,
)
from nacl.signing import SigningKey


class Node(Server):
    """A server whose packets can be told apart, by its group."""

    def launch(self):
        with open(self.log, "ab") as log:
            self.process = spawn([program("roomstate"), "serve", *self.flags], stdout=log, stderr=log, group=self.port)


def cut(*sides):
    """Drops all packets between servers of different sides. It replaces the last cut, so `cut()` heals."""
    rules = [f"ct mark {a.port} meta l4proto {{ tcp, udp }} ct original proto-dst {b.port} drop"
             for some, others in itertools.permutations(sides, 2) for a in some for b in others]
    marks = [f"ct state new meta skgid {port} ct mark set {port}" for port in range(10001, 10200, 2)]
    text = ("table inet cut\ndelete table inet cut\ntable inet cut {\nchain out {\ntype filter hook output priority 0\n"
            "ct state established accept\n" + "\n".join(marks) + "\n}\nchain in {\ntype filter hook input priority 0\n" + "\n".join(rules) + "\n}\n}\n")
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


class Harbor:
    """The generated room up to its partition. $HARBOR_STOCK may name a folder in which it is kept between runs."""

    @set_up()
    def __init__(self, scale, labels="A B C D", flags=()):
        self.stock = Path(os.environ.get("HARBOR_STOCK", FOLDER)) / f"harbor-{scale}"
        if not self.stock.exists():
            self.prepare(scale)
        self.manifest = json.loads((self.stock / "manifest.json").read_text())
        self.id, self.keys = self.manifest["room_id"], self.stock / "keys.json"
        for label in "AB":
            shutil.copy(self.stock / f"{label}.key", FOLDER)
        cut()
        self.residents = [Node(label, keys=self.keys, data=self.stock / "common") for label in labels.split()]
        for server in self.residents:
            server.flags += flags
            server.launch()
        for server in self.residents:
            server.require_ready(90)
        first = self.residents[0]
        first.set_membership(self.id, first.user, "join")
        for server in self.residents[1:]:
            server.set_membership(self.id, server.user, "join", via=[first.name])
        self.promote()
        require_alike(self.residents, self.id, first.say(self.id), 90)

    def prepare(self, scale):
        def must(*command):
            done = execute(*command)
            require(done.returncode == 0, f"{command[1]} exits {done.returncode}: {done.stderr[-160:]}")
        stock = self.stock
        stock.mkdir(parents=True)
        for label, port in ("A", 10001), ("B", 10003):
            must(program("roomstate"), "key", stock / f"{label}.key", "--name", f"127.0.0.1:{port}", "--add-to", stock / "notaries.json")
        must(program("roomstate-lab"), "generate", "--scale", scale, "--out", stock, "--notaries", stock / "notaries.json")
        partition = json.loads((stock / "manifest.json").read_text())["partition"]
        parts = [partition["common"], *(side["lines"] for side in partition["sides"])]
        with open(stock / "events.jsonl", "rb") as lines:
            for name, part in itertools.zip_longest(["common", "side0", "side1", "after"], parts):
                with open(stock / f"{name}.jsonl", "wb") as file:
                    file.writelines(itertools.islice(lines, part and part["end"] - part["start"]))
        must(program("roomstate"), "import", stock / "common.jsonl", "--keys", stock / "keys.json", "--data", stock / "common")
        for name in "common", "events":
            (stock / f"{name}.jsonl").unlink()

    def lines(self, name):
        """The events of `side0`, `side1` or `after`."""
        return (self.stock / f"{name}.jsonl").read_bytes().splitlines()

    def entry(self, server, kind, key=""):
        return server.ok("an entry", in_room(self.id, f"entry?type={kind}&state_key={escape(key)}&inline=false")).json

    def promote(self):
        """The room's creator gives the residents' users power."""
        first = self.residents[0]
        create, levels = self.entry(first, "m.room.create")["event"], self.entry(first, "m.room.power_levels")
        (origin, signed), = create["signatures"].items()
        content = levels["event"]["content"]
        content["users"] |= {server.user: 100 for server in self.residents}
        event = {"type": "m.room.power_levels", "state_key": "", "content": content, "sender": create["sender"], "room_id": self.id,
                 "auth_events": [levels["entry"], self.entry(first, "m.room.member", create["sender"])["entry"]],
                 "prev_events": first.state(self.id).json["heads"][:20], "depth": 5_000_000, "origin_server_ts": int(time.time() * 1000)}
        event["hashes"] = {"sha256": digest(canonical(event))}
        key = SigningKey(hashlib.sha256(b"roomstate-lab key 1 0").digest())
        event["signatures"] = {origin: {next(iter(signed)): signature(key, redacted(event))}}
        require(first.post([canonical(event)]) == [event_id(event)], "the creator's power levels are refused")

    def newcomer(self, label, witnesses=(), threshold=None, flags=()):
        server = Node(label, witnesses=witnesses)
        server.flags += [*[f"--set=witnesses.threshold={threshold}"] * bool(threshold), *flags]
        return server.start()

    def standing(self, server):
        reply = server.call(in_room(self.id, "timeline?limit=1"))
        return reply.json.get("member", {}) if reply.status == 200 else {"error": str(reply)}

    def is_calm(self, member):
        it = self.standing(member)
        return it.get("feeder") and not (it["stale"] or it["read_only"] or it["has_gap"] or it["unconfirmed"])

    def join_status(self, server):
        reply = server.call(in_room(self.id, "join"))
        return reply.json if reply.status == 200 else {"error": str(reply)}

    @set_up()
    def let_in(self, server, via):
        join = server.join(self.id, via)
        require(join.reached("verified") and join.last["basis"] == "witnesses", f"the join of {server}: {join}")
        require(within(30, lambda: self.is_calm(server)), f"{server} does not catch up: {self.standing(server)}")
        return server


class Reader:
    """Follows a server's timeline, and notes what comes."""

    def __init__(self, server, room, query=""):
        self.server, self.room, self.query, self.seen, self.limited, self.errors, self.is_on = server, room, query, {}, [], {}, True
        self.token = server.ok("the timeline", in_room(room, "timeline?limit=1")).json["next"]
        Background(self.read)

    def read(self):
        while self.is_on:
            reply = self.server.call(in_room(self.room, f"timeline?limit=500&timeout=5000&from={escape(self.token)}{self.query}"))
            if reply.status != 200:
                self.errors.setdefault(str(reply), []).append(time.time())
                time.sleep(0.5)
                continue
            page = reply.json
            self.limited += [time.time()] * page["limited"]
            for item in page["events"]:
                self.seen.setdefault(item["event_id"], []).append(time.time())
            self.token = page["next"]
            time.sleep(0.3 * (len(page["events"]) < 200))
