"""The acceptance of an invite is interrupted after the inviter's server has taken the join."""
import threading
import time

from lib.clients import Person, accept_loss, delete, homeserver
from lib.federation import Server, escape, in_room, require_alike, start_all
from lib.members import Front, Links
from lib.replicas import Machine
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    throughout,
    within,
)


@must_hold
def leave_after_an_interrupted_join_outlasts_the_contact_s_lost_disk():
    """Ada accepts an invite. The inviter's server saves her join and passes it on, but its answer is lost, and then its disk. Ada leaves, and
    gets 200. The leave must be made, or not be confirmed. In the control that server keeps its disk."""
    links, is_losing = Links(), [True]
    with set_up():
        inviter, other, server = Machine("A"), Server("F"), homeserver("M", links=links)
        links.attach(inviter, other)

        def meddle(endpoint, body, forward):
            if is_losing and b'"membership":"join"' in body:
                forward()
                return 502, b"{}"
            return None
        Front(links, server, inviter).meddle = meddle
        links.separate([server], [other])
        start_all([inviter, other, server])
        inviter.set_membership(room := inviter.create("invite"), other.user, "invite")
        other.settle_in(room, [inviter])
        require_alike([inviter, other], room, inviter.set_membership(room, (ada := Person(server, "ada")).id, "invite"))
        require((reply := ada.ask_in(room, "POST", "join", {})).status != 200, f"her join gets {reply}")
        require(within(10, lambda: other.membership(room, ada.id) == "join"), "her join is not in the room")
        inviter.kill() if CONTROL else inviter.lose()
        is_losing.clear()
        links.heal()
        inviter.launch()
        require(within(30, lambda: inviter.call("/health").status == 200), "the inviter's server does not start")
        time.sleep(2)
        inviter.accept_loss()
    if (reply := ada.ask_in(room, "POST", "leave", {})).status != 200:
        return f"her leave gets {reply}"
    eventually(30, lambda: require(other.membership(room, ada.id) == "leave", "her leave got 200, and she is still joined"))


@must_hold
def replica_finishes_a_join_that_its_lost_disk_had_begun():
    """An invited user of a replica joins. The contact takes the join, and the replica loses its disk before the answer. The invite is used up,
    so the user must get the room without asking again. In the control the replica only crashes."""
    def meddle(endpoint, _, forward):
        if endpoint == "join" and not taken.is_set():
            forward(), taken.set(), time.sleep(5)
            return 503, b"{}"
        return forward() if endpoint in ("history", "log", "packed", "chunk") else None

    with set_up():
        links, host, taken = Links(), homeserver("A"), threading.Event()
        group = [homeserver(f"R{number}", links=links) for number in (1, 2, 3)]
        for replica in group:
            replica.name_as("replica", group)
        Front(links, server := group[0], host).meddle = meddle
        start_all([host, *group])
        ada, bob = Person(host, "ada"), Person(server, "bob")
        room = ada.create(preset="private_chat", invite=[bob.id])
        require(within(20, lambda: room in bob.sync()["invite"]), "the invite does not come")
        Background(bob.ask, "POST", f"join/{escape(room)}", {})
        require(taken.wait(20), "the join is not sent")
        server.kill() if CONTROL else server.wipe()
        require(within(10, lambda: ada.membership(room, bob) == "join"), "the join is not taken")
        accept_loss(server.start())
    eventually(70, lambda: require(bob.sync() and bob.places[room] == "join", f"his client has the room under `{bob.places[room]}`, and A has him joined"))


@must_hold
def forgotten_join_stays_gone_after_a_lost_disk():
    """A contact takes the join of a replica's user, and its answer is lost. The operator has the replica forget that join, and the replica
    then loses its disk. It must not join the room. In the control it only crashes."""
    def meddle(endpoint, _, forward):
        if healed.is_set():
            return forward() if endpoint in ("history", "log", "packed", "chunk") else None
        if endpoint == "join" and not taken.is_set():
            forward(), taken.set()
        return (503, b"{}") if taken.is_set() else None

    with set_up():
        links, host, taken, healed = Links(), homeserver("A"), threading.Event(), threading.Event()
        group = [homeserver(f"R{number}", links=links) for number in (1, 2, 3)]
        for replica in group:
            replica.name_as("replica", group)
        Front(links, server := group[0], host).meddle = meddle
        start_all([host, *group])
        ada, bob = Person(host, "ada"), Person(server, "bob")
        room = ada.create()
        reply = bob.ask("POST", f"join/{escape(room)}", {}, server_name=host.name)
        require(reply.status != 200 and ada.membership(room, bob) == "join", f"the join gets {reply}")
        time.sleep(20)  # By then the replica asks its contact only seldom.
        delete(server, in_room(room, "join"))
        server.kill() if CONTROL else server.wipe()
        healed.set()
        accept_loss(server.start())
    throughout(30, lambda: require(server.state(room).status != 200, "the server has joined the room, and holds it"))


run([
    leave_after_an_interrupted_join_outlasts_the_contact_s_lost_disk,
    replica_finishes_a_join_that_its_lost_disk_had_begun,
    forgotten_join_stays_gone_after_a_lost_disk,
], seconds=200)
