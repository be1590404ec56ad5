"""A replica that is added after a loss vouches for an old export."""
import signal
import time

from lib.federation import API, Server, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, execute, program, require, run, set_up, throughout


def stop(server):
    server.process.terminate()
    server.process.wait()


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


def post_after_a_loss(at, runs_alone):
    with set_up():
        room, user, ban = room_of(pair := [Server("A")])
        export = pair[0].export(room)
        ban()
        pair[0].wipe()
        if runs_alone:
            pair[0].start()
            time.sleep(2)
            stop(pair[0])
        if not CONTROL:
            pair.append(Server("B"))
            pair[1].flags += ["--keys", FOLDER / "keys.json"]
            for server in pair:
                server.name_as("replica", pair)
        start_all(pair)
        time.sleep(2)
        pair[at].call(f"{API}/import", export)
    never_joined(20, pair[0], room, user)


def later_replica_vouches_for_no_export():
    """A is emptied, runs alone, gets a new replica, and is posted an export that lacks a ban. The resident with the ban
    is paused, and A must not show the user as joined. In the control A gets no replica."""
    post_after_a_loss(0, True)


def export_posted_to_a_later_replica_keeps_a_ban():
    """The same, but the export is posted to the new replica."""
    post_after_a_loss(-1, True)


def export_posted_to_a_replica_added_at_once_keeps_a_ban():
    """The same, but A has the replica from its first start after the loss."""
    post_after_a_loss(-1, False)


run([later_replica_vouches_for_no_export, export_posted_to_a_later_replica_keeps_a_ban,
     export_posted_to_a_replica_added_at_once_keeps_a_ban])
