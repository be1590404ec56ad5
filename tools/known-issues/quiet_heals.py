"""A kick on the small side of a partition, which a later join on the other side undoes."""
import time

from lib.federation import Network, Server, require_alike, start_all
from lib.scenarios import CONTROL, Background, eventually, must_hold, require, run, set_up


@must_hold
def undone_kick_on_a_far_branch_shuts_nobody_out():
    """In the control A's side has 8 messages, and not 1,200."""
    net, servers = Network(), [Server(it) for it in "AMC"]
    a, m, c = servers
    net.attach(*servers)
    start_all(servers)
    with set_up():
        room = a.create()
        for it in m, c:
            it.settle_in(room, [a])
        a.send(room, "m.room.power_levels", {"users": {m.user: 50}}, state_key="")
        require_alike(servers, room)
        net.cut_off(m)
        time.sleep(0.5)
        for talker in [Background(lambda: [a.say(room) for _ in range(2 if CONTROL else 300)]) for _ in range(4)]:
            talker.result()
        kick = m.set_membership(room, c.user, "leave")
        c.set_membership(room, c.user, "join", displayname="another name")
        require_alike([a, c], room)
        net.heal()
        eventually(30, lambda: a.state_hash(room, kick))
        require_alike([a, m], room)
        require(a.membership(room, c.user) == "join", "the kick has won")
        time.sleep(15)

    def check():
        reply = c.state(room)
        require(reply.status == 200, f"A and M show C's user as joined, and C answers {reply}")
        require(reply.json["caught_up"], "A and M show C's user as joined, and C says caught_up: false")

    eventually(60, check)


run([undone_kick_on_a_far_branch_shuts_nobody_out])
