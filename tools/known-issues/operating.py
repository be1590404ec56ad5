"""What remains after the fix for imported rooms."""
from lib.federation import API, Server
from lib.scenarios import CONTROL, FOLDER, eventually, execute, must_hold, program, require, run, set_up


@must_hold
def imported_room_with_a_silent_server_is_in_doubt():
    with set_up():
        a, b = Server("A").start(), Server("B")
        room = a.create()
        (FOLDER / "room.jsonl").write_bytes(a.export(room))
        (FOLDER / "keys.json").write_bytes(a.ok("the keys", f"{API}/keys").body)
        a.set_membership(room, "@mallory:hostile.invalid", "ban")
        if not CONTROL:
            a.kill()
        done = execute(program("roomstate"), "import", FOLDER / "room.jsonl", "--keys", FOLDER / "keys.json", "--data", b.data)
        require(done.returncode == 0, done.stderr)
        b.start()
    eventually(40, lambda: require(not b.state(room).json["caught_up"], "B lacks a ban, and says caught_up: true"))


run([imported_room_with_a_silent_server_is_in_doubt])
