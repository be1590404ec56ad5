"""What a member without power can do in a large room, with default settings."""
import json
import subprocess
import time

from lib.federation import Server, in_room, patiently
from lib.hostile import MATRIX, Hostile, event_id, now_ms
from lib.scenarios import CONTROL, FOLDER, eventually, program, require, run, set_up


@set_up()
def large_room():
    """Returns a server with a room of 220,000 events, the room's ID, and the ID of one of its first events."""
    events, keys = FOLDER / "room/events.jsonl", FOLDER / "room/keys.json"
    for command in ([program("roomstate-lab"), "generate", "--scale", "0.1", "--out", events.parent],
                    [program("roomstate"), "import", events, "--keys", keys, "--data", FOLDER / "imported"]):
        require(subprocess.run(command, capture_output=True).returncode == 0, f"{command[1]} fails")
    early = json.loads(events.read_bytes().split(b"\n", 2001)[2000])
    return Server("A", data=FOLDER / "imported").start(), early["room_id"], early["prev_events"][0]


def merges_before_their_ancient_parent_are_limited():
    """A member sends 1,000 merges, and only then the event on an ancient parent that they all cite. A minute later the
    server must have resolved all that it has taken. In the control that event is on the newest one."""
    (server, room, ancient), evil = large_room(), Hostile()
    with set_up():
        join, reply = evil.try_join(server, room)
        require(reply.status == 200, f"an honest join gets {reply}")

    def join_another(number, parents):
        user = f"@u{number}:{evil.name}"
        return evil.event(room, "m.room.member", {"membership": "join"}, parents, join["auth_events"], sender=user, state_key=user)

    late, events = join_another("late", [event_id(join) if CONTROL else ancient]), [join]
    for number in range(2000):
        events.append(join_another(number, [event_id(events[-1])] + [event_id(late)] * (number % 2)))

    def is_taken(batch):
        body = {"origin": evil.name, "origin_server_ts": now_ms(), "pdus": batch}
        return patiently(10, lambda: evil.request(server, "PUT", f"{MATRIX}/v1/send/{now_ms()}", body)).status == 200

    all(is_taken(events[start:start + 50]) for start in range(1, len(events), 50))
    with set_up():
        require(is_taken([late]), "the last event is refused")

    def check():
        time.sleep(1)
        waiting = server.ok("the current state", in_room(room, "state?inline=false")).json["waiting"]
        require(waiting == 0, f"{waiting} events wait for their turn")
    eventually(60, check)


run([merges_before_their_ancient_parent_are_limited], seconds=235)
