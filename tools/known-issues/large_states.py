"""Crossing a gap in a room with a large state. `MEMBERS=600000` in the environment gives the size of the largest real rooms."""
import json
import os
import time
from urllib.parse import parse_qs, unquote, urlsplit

from lib.federation import Server
from lib.gaps import await_state, following_administrators, present
from lib.hostile import KEPT_BY_REDACTION, Hostile, canonical, digest, event_id, now_ms
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within

MEMBER = "m.room.member"
KEPT_BY_REDACTION |= {"m.room.create": ["room_version"], "m.room.join_rules": ["join_rule"]}
MEMBERS = 100 if CONTROL else int(os.environ.get("MEMBERS", "25000"))
LEAST_BYTES = 0 if CONTROL else 400 << 20


class Founder(Hostile):
    """A Matrix server that has made a large room, and purged all but its last message. Right before that lies a redacted invite."""

    @set_up()
    def __init__(self):
        super().__init__()
        self.agent, self.room, self.state, self.events, self.before, self.tip = "Synapse/1", f"!large:{self.name}", {}, {}, {}, []
        self.add("m.room.create", {"room_version": "11"}, "")
        self.add(MEMBER, {"membership": "join"}, self.user)
        self.add("m.room.power_levels", {"users": {self.user: 100}}, "")
        self.add("m.room.join_rules", {"join_rule": "public"}, "")
        self.settings = [*map(json.loads, self.events.values())]
        self.add_members(range(MEMBERS))
        self.keep(self.add(MEMBER, {"membership": "invite", "reason": "spam"}, f"@guest:{self.name}") | {"content": {"membership": "invite"}})
        self.add("m.room.message", {})

    def auth(self, *keys):
        return [self.state[it] for it in [("m.room.create", ""), ("m.room.power_levels", ""), *keys] if it in self.state]

    def keep(self, event, key=None):
        self.events[key := key or event_id(event)] = canonical(event)
        self.tip, self.depth = [key], event["depth"]
        if "state_key" in event:
            self.state[event["type"], event["state_key"]] = key

    def add(self, kind, content, state_key=None):
        keyed = {} if state_key is None else {"state_key": state_key}
        event = self.event(self.room, kind, content, self.tip, self.auth((MEMBER, self.user)), depth=len(self.events) + 1, **keyed)
        self.before[event_id(event)] = len(self.state)
        self.keep(event)
        return event

    def add_members(self, numbers):
        """Their servers are gone, and their joins follow purged messages."""
        auth, purged = self.auth(("m.room.join_rules", "")), [event_id(self.message(self.room, self.tip, []))]
        for number in numbers:
            user = f"@member-{number:012}:{(server := f'127.0.0.99:{20000 + number % 500}')}"
            content = {"membership": "join", "displayname": f"Member {number}", "avatar_url": f"mxc://{server}/{number:024}"}
            join = {"room_id": self.room, "type": MEMBER, "sender": user, "state_key": user, "content": content, "depth": len(self.events) + 1,
                    "prev_events": purged, "auth_events": auth, "origin_server_ts": now_ms()}
            self.keep(join | {"hashes": {"sha256": digest(canonical(join))}, "signatures": {server: {"ed25519:a": "A" * 86}}})
        self.tip = purged

    def requests(self, endpoint):
        return sum(f"/v1/{endpoint}/" in path for _, path in self.asked)

    def answer_to(self, path, body):
        last, query = unquote(urlsplit(path).path).rsplit("/", 1)[1], parse_qs(urlsplit(path).query)
        if "/make_join/" in path or "/make_leave/" in path:
            return {"room_version": "11", "event": {
                "room_id": self.room, "type": MEMBER, "sender": last, "state_key": last, "content": {"membership": "join"}, "depth": self.depth + 1,
                "prev_events": self.tip, "auth_events": self.auth(("m.room.join_rules", "")), "origin_server_ts": now_ms()}}
        if "/send_join/" in path:
            self.before[last] = len(self.state)
            self.keep(json.loads(body), last)
            return {"state": self.settings, "auth_chain": [], "members_omitted": True, "origin": self.name,
                    "servers_in_room": sorted({key.split(":", 1)[1] for kind, key in self.state if kind == MEMBER})}
        if "/backfill/" in path:
            return {"pdus": [json.loads(self.events[it]) for it in query["v"] if it in self.before]}
        return "/v1/send/" in path and {"pdus": {"$taken": {}}}

    def _answer(self, path):
        status, headers, body = super()._answer(path)
        at = parse_qs(urlsplit(path).query).get("event_id", [unquote(path).rsplit("/", 1)[1]])[0]
        if "/v1/event/" in path and at in self.events:
            return 200, {}, b'{"pdus":[%s]}' % self.events[at]
        if "/v1/state" not in path or at not in self.before:
            return status, headers, body
        ids = [*self.state.values()][:self.before[at]]
        if "/state_ids/" in path:
            return 200, {}, canonical({"pdu_ids": ids, "auth_chain_ids": self.auth()})
        return 200, {}, (b'{"auth_chain":[],"pdus":[%s]' % b",".join(map(self.events.get, ids))).ljust(LEAST_BYTES) + b"}"


def get_in(label, founder, others=()):
    """Returns a new witness, and what its join has cost."""
    server, began = following_administrators(Server(label)).start(), time.monotonic()
    joining = Background(server.settle_in, founder.room, [founder], 60 + MEMBERS // 2000)
    require(within(30, lambda: (MEMBER, server.user) in founder.state), f"{server} does not join")
    [founder.push(it, [json.loads(founder.events[founder.tip[0]])]) for it in others]
    joining.result()
    require(present(server, founder.room).json["entries"] == len(founder.state), f"{server} lacks entries")
    with open(f"/proc/{server.process.pid}/status") as status:
        peak = next(int(it.split()[1]) for it in status if it.startswith("VmHWM"))
    return server, f"{server} took {time.monotonic() - began:.0f} s and {peak >> 10} MiB"


@must_hold
def large_state_is_read_once_for_all_witnesses():
    """The state's JSON has 400 MiB. Two witnesses join one after the other, and then 80 users join within a second gap. In the control the room is small."""
    founder = Founder()
    founder.answer = founder.answer_to
    x, first = get_in("X", founder)
    require(CONTROL or founder.requests("state") == 1, f"the first witness reads the state {founder.requests('state')} times")
    y, second = get_in("Y", founder, [x])
    founder.add_members(range(MEMBERS, MEMBERS + 80))
    last, began = founder.add("m.room.message", {}), time.monotonic()
    [founder.push(it, [last]) for it in (x, y)]
    [await_state(it, founder.room, event_id(last), 60 + MEMBERS // 2000) for it in (x, y)]
    states = [present(it, founder.room).json for it in (x, y)]
    require(states[0]["state_hash"] == states[1]["state_hash"] and states[0]["entries"] == len(founder.state), f"the states are {states}")
    require(CONTROL or founder.requests("state") == 1, f"the state is read {founder.requests('state')} times")
    return f"{first}, {second}, and the second gap {time.monotonic() - began:.0f} s"


run([large_state_is_read_once_for_all_witnesses], seconds=200 + MEMBERS // 500)
