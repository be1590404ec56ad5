"""A join of a deleted room, whose server then loses its disk."""
import time

from lib.federation import API, Server, escape, patiently, start_all
from lib.joins import try_send
from lib.members import Links
from lib.replicas import replicas
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def join_ends_a_replica_s_refusal_after_the_joiner_s_lost_disk():
    """Three replicas have deleted a room. A joins it again while C is cut off, and then loses its disk. The cut heals, and A refills.
    C must hold the room again, or the other two have no spare. In the control A only restarts."""
    (first, second, third), other, links = (group := replicas("ABC")), Server("W"), Links()
    with set_up():
        links.attach(*group, other)
        start_all([*group, other])
        first.settle_in(room := other.create(), [other])
        require(within(30, lambda: all(it.state(room).status == 200 for it in group)), "the replicas do not get the room")
        first.set_membership(room, first.user, "leave")
        for server in group:
            require(patiently(20, lambda it=server: it.delete(f"{API}/rooms/{escape(room)}?force=true")).status == 200, "a deletion fails")
        time.sleep(2)
        links.cut_off(third)
        first.settle_in(room, [other])
        first.say(room, patience=30)
        first.kill() if CONTROL else first.wipe()
        links.heal()
        first.start().say(room, patience=30)
    has_room = within(40, lambda: third.state(room).status == 200)
    second.kill()
    require(has_room, f"C gives {third.state(room)}, and while B is down a send gets {try_send(first, room, {'body': 'hello'})}")


run([join_ends_a_replica_s_refusal_after_the_joiner_s_lost_disk], seconds=240)
