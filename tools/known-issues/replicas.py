"""Replicas wait for a ban that is lost everywhere, if none of them can give it up."""
import shutil
import time

from lib.federation import Server, require_alike, start_all
from lib.scenarios import CONTROL, FOLDER, require, run, set_up, within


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


run([emptied_server_and_its_replica_give_up_a_lost_ban])
