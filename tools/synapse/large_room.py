"""A public room with many members on other servers, and a database of a Synapse that has joined it.

    large_room.py DATABASE MEMBERS SEED

The Synapse stores the room as it would store the answer to a `send_join`.
"""

import hashlib
import json
import sys
import tempfile
from pathlib import Path

import postgres
from canonicaljson import encode_canonical_json
from homeserver import Homeserver
from nacl.signing import SigningKey
from signedjson.key import decode_signing_key_base64, encode_verify_key_base64, get_verify_key
from synapse.api.room_versions import RoomVersions
from synapse.crypto.event_signing import add_hashes_and_signatures
from synapse.events import make_event_from_dict
from twisted.internet import task
from unpaddedbase64 import encode_base64

VERSION = RoomVersions.V12
# The name in `homeserver.settings`.
LOCAL = "judge.test"
SERVERS = [f"s{number}.test" for number in range(50)]
ADMIN = f"@admin:{SERVERS[0]}"
MEMBER = "m.room.member"


def key_of(server: str) -> SigningKey:
    seed = encode_base64(hashlib.sha256(server.encode()).digest())
    return decode_signing_key_base64("ed25519", "a", seed)


KEYS = {server: key_of(server) for server in [*SERVERS, LOCAL]}


class LargeRoom:
    """Writes the room's events. The same seed gives the same ones."""

    def __init__(self, seed: int):
        self.id, self._clock = None, 1_700_000_000_000 + seed
        create = self.event(ADMIN, "m.room.create", "", {"room_version": "12"}, [], [])
        self.id = create.room_id
        self.admin = self.event(ADMIN, MEMBER, ADMIN, {"membership": "join"}, [create], [])
        self.levels = self.event(ADMIN, "m.room.power_levels", "", {}, [self.admin], [self.admin])
        self.rules = self.by_admin("m.room.join_rules", "", {"join_rule": "public"}, [self.levels])
        self.beginning = [create, self.admin, self.levels, self.rules]

    def event(self, sender: str, event_type: str, state_key, content: dict, parents, auth):
        self._clock += 1
        event = {
            "sender": sender,
            "type": event_type,
            "content": content,
            "prev_events": [parent.event_id for parent in parents],
            "auth_events": [cited.event_id for cited in auth],
            "depth": 1 + max((parent.depth for parent in parents), default=0),
            "origin_server_ts": self._clock,
        }
        event |= {"room_id": self.id} if self.id else {}
        event |= {} if state_key is None else {"state_key": state_key}
        server = sender.split(":")[1]
        add_hashes_and_signatures(VERSION, event, server, KEYS[server])
        return make_event_from_dict(json.loads(encode_canonical_json(event)), VERSION)

    def by_admin(self, event_type: str, state_key, content: dict, parents):
        return self.event(ADMIN, event_type, state_key, content, parents, [self.levels, self.admin])

    def join(self, name: str, parents, server: str | None = None):
        user = f"@{name}:{server or SERVERS[self._clock % len(SERVERS)]}"
        content = {"membership": "join", "displayname": name}
        return self.event(user, MEMBER, user, content, parents, [self.levels, self.rules])


async def main(_reactor, directory: Path, database: str, members: str, seed: str):
    postgres.create(database, synchronous_commit="off")
    homeserver = Homeserver(directory, database=postgres.synapse_settings(database))
    updates = homeserver.store.db_pool.updates
    while not await updates.has_completed_background_updates():
        await updates.do_next_background_update(False)
    public = {name: encode_verify_key_base64(get_verify_key(KEYS[name])) for name in SERVERS}
    await homeserver.trust({name: {"ed25519:a": key} for name, key in public.items()})

    room = LargeRoom(int(seed))
    state = list(room.beginning)
    for number in range(int(members) - 2):
        state.append(room.join(f"member{number}", state[-1:]))
    join = room.join("local", state[-1:], LOCAL)
    await homeserver.store.upsert_room_on_join(room.id, VERSION, state)
    await homeserver.handler.process_remote_join(
        SERVERS[0], room.id, [], state, join, VERSION, False
    )

    # The statistics and the user directory would take minutes over these members, with or without
    # the module. They skip them, and follow all that comes later.
    newest = "(SELECT MAX(stream_id) FROM current_state_delta_stream)"
    tables = ("stats_incremental_position", "user_directory_stream_pos")
    postgres.run(database, *(f"UPDATE {table} SET stream_id = {newest}" for table in tables))
    postgres.run(database, "VACUUM ANALYZE")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        task.react(main, [Path(scratch), *sys.argv[1:]])
