"""A join of a deleted room, while a replica hangs."""
import threading
import time

from lib.federation import API, Server, escape, patiently, start_all
from lib.members import Front, Links
from lib.replicas import replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


def delete(server, room):
    reply = patiently(20, lambda: server.delete(f"{API}/rooms/{escape(room)}?force=true"))
    require(reply.status == 200, f"the deletion on {server} gets {reply}")


def deleted_everywhere(group, other):
    """A room of `other`, which the first of some replicas has joined and left, and which all of them have deleted."""
    start_all([*group, other])
    (first := group[0]).settle_in(room := other.create(), [other])
    require(within(30, lambda: all(it.state(room).status == 200 for it in group)), "the replicas do not get the room")
    first.set_membership(room, first.user, "leave")
    for server in group:
        delete(server, room)
    time.sleep(2)
    return room


def require_stays_deleted(server, room, seconds):
    throughout(seconds, lambda: require(server.state(room).status != 200, f"{server} holds the room again, which its operator has deleted after the join"))


@must_hold
def hung_replica_s_late_answer_undoes_no_deletion():
    """Three replicas have deleted a room. A joins it again while C hangs. Then the operator deletes it on B again, and C goes on.
    B must go on refusing the room. In the control C goes on before that deletion."""
    (first, second, third), other = (group := replicas("ABC")), Server("W")
    with set_up():
        room = deleted_everywhere(group, other)
        third.pause()
        first.settle_in(room, [other])
        require(within(30, lambda: second.state(room).status == 200), "B does not get the room again")
        if CONTROL:
            third.resume()
            time.sleep(3)
        delete(second, room)
        time.sleep(1)
        require(second.state(room).status == 404, "B has not deleted the room")
        third.resume()
    require_stays_deleted(second, room, 15)


@must_hold
def late_answer_undoes_no_deletion_of_the_replica_that_gives_it():
    """Three replicas have deleted a room. A joins it again, and its question to B about deletions hangs, while all else passes. B gets
    the room, its operator deletes it again, and only then is that question answered. B must go on refusing the room.
    In the control nothing hangs."""
    (first, second, _), other, links = (group := replicas("ABC")), Server("W"), Links()
    front, is_released = Front(links, first, second), threading.Event()

    def hang(endpoint, *_):
        if endpoint == "rows" and not CONTROL:
            is_released.wait(60)
    with set_up():
        links.attach(first)
        room = deleted_everywhere(group, other)
        front.meddle = hang
        first.settle_in(room, [other])
        require(within(30, lambda: second.state(room).status == 200), "B does not get the room again")
        delete(second, room)
        require(second.state(room).status == 404, "B has not deleted the room")
        is_released.set()
    require_stays_deleted(second, room, 8)


run([hung_replica_s_late_answer_undoes_no_deletion, late_answer_undoes_no_deletion_of_the_replica_that_gives_it])
