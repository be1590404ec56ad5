"""Replicas wait for a lost ban as long as a resident may have it, and no longer."""
import shutil
import time

from lib.federation import Server, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, must_hold, require, run, set_up, within


@must_hold
def emptied_server_and_its_replica_give_up_a_lost_ban():
    """A is emptied, and its replica B, which has no user in the room, is put back to before a ban that nobody else has
    got. The remaining resident answers, so both must give the room's state. In the control A is put back too."""
    pair = a, b = Server("A"), Server("B")
    other, banned = Server("C"), Server("X")
    with set_up():
        for server in pair:
            server.name_as("replica", pair)
        start_all([a, b, other, banned])
        room = a.create()
        for server in other, banned:
            server.settle_in(room, [a])
        require_alike([a, b, other, banned], room, a.say(room))
        for server in pair:
            server.kill()
            shutil.copytree(server.data, FOLDER / f"old {server}")
        start_all(pair)
        other.kill()
        banned.kill()
        require_alike(pair, room, a.set_membership(room, banned.user, "ban"))
        time.sleep(1)
        for server in pair:
            server.wipe()
        for server in pair if CONTROL else [b]:
            (FOLDER / f"old {server}").rename(server.data)
        other.start()
        for server in pair:
            server.launch()
    require(within(60, lambda: all(it.state(room).status == 200 for it in pair)), f"after 60 s A says {a.state(room)}")


def require_wait_or_ban(server, room, user):
    if within(25, lambda: server.state(room).status == 200):
        require(server.membership(room, user) == "ban",
                f"{server} shows the banned user as joined, with caught_up: {server.state(room).json['caught_up']}")


@must_hold
def resident_that_becomes_a_replica_ends_no_wait_for_a_ban():
    """A bans X while the resident B is down, and is emptied. It comes back with B as its replica, while C, which has the
    ban, is down. A must not show X's user as joined. In the control B stays an ordinary resident."""
    group = a, b, other, banned = [Server(it) for it in "ABCX"]
    with set_up():
        start_all(group)
        room = a.create()
        for server in b, other, banned:
            server.settle_in(room, [a])
        require_alike(group, room, a.say(room))
        for server in b, banned:
            server.kill()
        require_alike([a, other], room, a.set_membership(room, banned.user, "ban"))
        other.kill()
        a.wipe()
        for server in a, b:
            if not CONTROL:
                server.name_as("replica", [a, b])
            server.launch()
    require_wait_or_ban(a, room, banned.user)


@must_hold
def former_replica_s_old_copy_is_not_the_present():
    """A drops its replica B, bans a user, is emptied, and names B again, while C, which has the ban, is down. A must not
    show the user as joined. In the control B is emptied too."""
    group = a, b, other = [Server(it) for it in "ABC"]
    guest = f"@guest:{a.name}"
    with set_up():
        for server in a, b:
            server.name_as("replica", [a, b])
        start_all(group)
        room = a.create()
        other.settle_in(room, [a])
        require_alike(group, room, a.set_membership(room, guest, "join"))
        for server in a, b:
            server.kill()
        a.flags.remove(f"--replica={b.name}")
        require_alike([a.start(), other], room, a.set_membership(room, guest, "ban"))
        other.kill()
        for server in [a, b] if CONTROL else [a]:
            server.wipe()
        a.name_as("replica", [a, b])
        for server in a, b:
            server.launch()
    require_wait_or_ban(a, room, guest)


run([emptied_server_and_its_replica_give_up_a_lost_ban, resident_that_becomes_a_replica_ends_no_wait_for_a_ban,
     former_replica_s_old_copy_is_not_the_present])
