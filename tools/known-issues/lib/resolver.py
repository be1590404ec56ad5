"""Small rooms of any version that are written by hand, event by event. None of their servers runs."""
import json

from lib.federation import API
from lib.hostile import canonical, digest, new_key, public, signature
from lib.scenarios import FOLDER, require

MEMBER, LEVELS, RULES, CREATE = "m.room.member", "m.room.power_levels", "m.room.join_rules", "m.room.create"
KEY_ID = "ed25519:b"
_keys = {}


def key_of(server):
    return _keys.get(server) or _keys.setdefault(server, new_key())


def keys_file(*servers):
    (file := FOLDER / f"keys-{'-'.join(servers)}.json").write_text(json.dumps({it: {KEY_ID: public(key_of(it))} for it in servers}))
    return file


def approve(server, name):
    server.ok("approving a key", f"{API}/keys/approve", {"server": name, "key_id": KEY_ID, "key": public(key_of(name))})


def post(server, events):
    saved = server.post([it.line for it in events])
    require(saved == [it.id for it in events], f"{server} saves {len(saved)} of {len(events)} events")


def redacted(event, version):
    kept = {MEMBER: ["membership", *["join_authorised_via_users_server"] * (version >= 9)], RULES: ["join_rule"],
            CREATE: list(event["content"]) if version >= 11 else ["creator"],
            LEVELS: ["users", "ban", "kick", *["invite"] * (version >= 11)]}.get(event["type"], ())
    return event | {"content": {name: value for name, value in event["content"].items() if name in kept}}


class Event:
    def __init__(self, fields, version):
        self.fields, self.version = fields | {"hashes": {"sha256": digest(canonical(fields))}}, version
        self.id = "$" + digest(canonical(redacted(self.fields, version))).replace("+", "-").replace("/", "_")
        self.signatures, self.server = {}, fields["sender"].split(":", 1)[1]
        self.sign(self.server, KEY_ID, key_of(self.server))

    def sign(self, server, key_id, key):
        self.signatures.setdefault(server, {})[key_id] = signature(key, redacted(self.fields, self.version))

    @property
    def line(self):
        return canonical(self.fields | {"signatures": self.signatures})

    @property
    def redacted_line(self):
        return canonical(redacted(self.fields, self.version) | {"signatures": self.signatures})


class Written:
    """A public room. Each event follows the last, and cites the entries that were written last."""

    def __init__(self, version, server="a.invalid", name="room", **create):
        self.version, self.creator, self.events, self.state = version, f"@ada:{server}", [], {}
        self.id = f"!{name}:{server}" if version < 12 else None
        content = {"room_version": str(version), "name": name} | ({"creator": self.creator} if version < 11 else {})
        self.create = self.add(self.creator, CREATE, content | create, "")
        self.id = self.id or "!" + self.create.id[1:]
        self.join(self.creator)
        self.set_levels(self.creator)
        self.add(self.creator, RULES, {"join_rule": "public"}, "")

    def add(self, sender, kind, content, state_key=None, parents=None, **more):
        wanted = [(CREATE, "")] * (self.version < 12) + [(LEVELS, ""), (MEMBER, sender)] + [(RULES, "")] * (kind == MEMBER)
        fields = {"type": kind, "sender": sender, "content": content, "depth": len(self.events) + 1,
                  "prev_events": [it.id for it in parents or self.events[-1:]], "origin_server_ts": 1_750_000_000_000 + len(self.events),
                  "auth_events": [self.state[it].id for it in wanted if it in self.state]}
        fields |= ({"room_id": self.id} if self.id else {}) | ({} if state_key is None else {"state_key": state_key}) | more
        self.events.append(event := Event(fields, self.version))
        self.state[kind, state_key] = event
        return event

    def join(self, user, **profile):
        return self.add(user, MEMBER, {"membership": "join"} | profile, user)

    def set_levels(self, sender, users=None, parents=None, **levels):
        return self.add(sender, LEVELS, {"users": ({self.creator: 100} if self.version < 12 else {}) | (users or {})} | levels, "", parents)

    def say(self, parents=None):
        return self.add(self.creator, "m.room.message", {"body": "hello"}, parents=parents)
