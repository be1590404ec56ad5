"""Known losses that end too early."""
import io
import shutil
import signal
import tarfile
import time

from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, execute, program, require, run, set_up, throughout, within


def group_of(*labels):
    group = [Server(label) for label in labels]
    for server in group:
        server.name_as("replica", group)
    return group


def stop(server):
    server.process.terminate()
    server.process.wait()


def launch(server):
    server.launch()
    require(within(20, lambda: server.call("/health").status == 200), f"{server} does not start")


def backup(server):
    return server.ok("a backup", f"{API}/backup").body


def restore(server, archive):
    server.wipe()
    tarfile.open(fileobj=io.BytesIO(archive)).extractall(server.data)


def never_joined(seconds, server, room, user):
    began = time.monotonic()

    def check():
        state = server.state(room)
        require(state.status != 200 or not state.json["caught_up"] or server.membership(room, user) != "join",
                f"after {time.monotonic() - began:.1f} s {server} gives the banned user as joined, with caught_up: true")
    throughout(seconds, check)


def room_of(group):
    other, keys = Server("C"), FOLDER / "keys.json"
    for server in (*group, other):
        execute(program("roomstate"), "key", FOLDER / f"{server}.key", "--name", server.name, "--add-to", keys)
        server.flags += ["--keys", keys]
    start_all([*group, other])
    room, user = group[0].create(), f"@bad:{group[0].name}"
    other.settle_in(room, [group[0]])
    require_alike([*group, other], room, group[0].set_membership(room, user, "join"))

    def ban():
        require_alike([*group, other], room, group[0].set_membership(room, user, "ban"))
        time.sleep(2)
        other.process.send_signal(signal.SIGSTOP)
    return room, user, ban


def replica_that_has_lost_a_room_s_file_keeps_a_ban():
    """A is restored from a backup that lacks a ban, and its replica B has lost that room's file. The resident with the
    ban is paused, and A must not show the user as joined. In the control B is restored too."""
    with set_up():
        room, user, ban = room_of(pair := group_of("A", "B"))
        backups = [backup(server) for server in pair]
        ban()
        pair[1].kill()
        restore(pair[0], backups[0])
        for file in (pair[1].data / "rooms").glob("*.db*"):
            file.unlink()
        if CONTROL:
            restore(pair[1], backups[1])
        for server in pair:
            launch(server)
    never_joined(20, pair[0], room, user)


def rooms_put_back_at_both_replicas_keep_a_ban():
    """On both of a pair, `rooms/` is put back to before a ban. The resident with the ban is paused, and A must not show
    the user as joined. In the control A has no replica."""
    with set_up():
        room, user, ban = room_of(group := group_of("A") if CONTROL else group_of("A", "B"))
        for server in group:
            stop(server)
            shutil.copytree(server.data / "rooms", FOLDER / f"{server}-rooms")
        start_all(group)
        ban()
        for server in group:
            stop(server)
            shutil.rmtree(server.data / "rooms")
            (FOLDER / f"{server}-rooms").rename(server.data / "rooms")
        for server in group:
            launch(server)
    never_joined(20, group[0], room, user)


run([replica_that_has_lost_a_room_s_file_keeps_a_ban,
     rooms_put_back_at_both_replicas_keep_a_ban])
