"""The end of an unverified join, on a server that then loses its disk."""
from lib.clients import Person, replicas
from lib.gaps import Home
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


@must_hold
def owed_leave_of_a_purged_room_outlasts_a_lost_disk():
    """Ada leaves while Synapse is down, and her server, which has a replica, at once loses its disk. In the control it only restarts."""
    with set_up():
        sam, server = Person(home := Home().start(), "sam", register=False), replicas(2)[0]
        sam.token, ada = home.register("sam"), Person(server, "ada")
        room = sam.create()
        home.purge(room, [sam.say(room) for _ in range(6)][4])
        home.stop(), home.start()  # its caches still have the events
        ada.join(room, home)
        home.stop()
        ada.leave(room)
        server.kill() if CONTROL else server.wipe()
        server.start(), home.start()
    eventually(30, lambda: require(sam.membership(room, ada) == "leave", "her leave got 200, and Synapse has her joined"))


run([owed_leave_of_a_purged_room_outlasts_a_lost_disk], seconds=240)
