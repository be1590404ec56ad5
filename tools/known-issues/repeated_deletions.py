"""Joins of a room that replicas have deleted more than once."""
from lib.federation import patiently, require_alike, start_all
from lib.operating import Operated, Upgraded
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up


@must_hold
def join_ends_a_second_deletion_of_the_earlier_version():
    """Under format 6's earlier program, two replicas join and delete a room, twice. Both are upgraded, and A joins again.
    It must be able to talk. In the control there is one such round."""
    with set_up():
        a, b = servers = Upgraded("A"), Upgraded("B")
        for server in servers:
            server.earlier = "ROOMSTATE_FORMAT_6_BIN"
            server.name_as("replica", servers)
        start_all([a, b, other := Operated("C")])
        room = other.create()
        for _ in range(1 if CONTROL else 2):
            a.settle_in(room, [other])
            require_alike([a, b, other], room, a.set_membership(room, a.user, "leave"))
            for server in servers:
                eventually(20, lambda it=server: it.do("delete-room", room, "--force"))
        for server in servers:
            server.stop()
            server.is_upgraded = True
            server.start()
        a.settle_in(room, [other])
    reply = patiently(25, lambda: a.try_to_say(room, txn_id="again"))
    require(reply.status == 200, f"25 s after a new join, a message gets {reply}")


run([
    join_ends_a_second_deletion_of_the_earlier_version,
], seconds=240)
