"""A join of a deleted room, while a replica hangs."""
import time

from lib.federation import API, Server, escape, patiently, start_all
from lib.replicas import replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


@must_hold
def hung_replica_s_late_answer_undoes_no_deletion():
    """Three replicas have deleted a room. A joins it again while C hangs. Then the operator deletes it on B again, and C goes on.
    B must go on refusing the room. In the control C goes on before that deletion."""
    (first, second, third), other = (group := replicas("ABC")), Server("W")

    def delete(server):
        reply = patiently(20, lambda: server.delete(f"{API}/rooms/{escape(room)}?force=true"))
        require(reply.status == 200, f"the deletion on {server} gets {reply}")
    with set_up():
        start_all([*group, other])
        first.settle_in(room := other.create(), [other])
        require(within(30, lambda: all(it.state(room).status == 200 for it in group)), "the replicas do not get the room")
        first.set_membership(room, first.user, "leave")
        for server in group:
            delete(server)
        time.sleep(2)
        third.pause()
        first.settle_in(room, [other])
        require(within(30, lambda: second.state(room).status == 200), "B does not get the room again")
        if CONTROL:
            third.resume()
            time.sleep(3)
        delete(second)
        time.sleep(1)
        require(second.state(room).status == 404, "B has not deleted the room")
        third.resume()
    throughout(15, lambda: require(second.state(room).status != 200, "B holds the room again, which its operator has deleted after the join"))


run([hung_replica_s_late_answer_undoes_no_deletion])
