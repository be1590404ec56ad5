"""Invites that are accepted before their senders have saved them, and invites that are retried."""
import time

from lib.clients import Person, homeserver, replicas
from lib.federation import in_room, patiently
from lib.gaps import Home, start_together
from lib.members import Front, Links
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up


def accept_slow_invite(is_resident):
    with set_up():
        links = Links()
        host, server = homeserver("A", links=links), homeserver("B", links=links)

        def delay_the_signature(endpoint, body, forward):
            if b"invite_room_state" in body and not CONTROL:
                answer = forward()
                time.sleep(7)
                return answer
        Front(links, host, server).meddle = delay_the_signature
        start_together(host, server)
        ada, bob = Person(host, "ada"), Person(server, "bob")
        room = ada.create(preset="private_chat")
        if is_resident:
            ada.do(room, "invite", server.user)
            server.settle_in(room, [host])
        bob.sync()
        Background(ada.do, room, "invite", bob)
        while bob.places.get(room) != "invite":
            bob.sync(5000)
    reply = patiently(30, lambda: bob.ask_in(room, "POST", "join", {}))
    require(reply.status == 200, f"his acceptance gets {reply}")


@must_hold
def newcomer_accepts_an_invite_whose_signature_is_slow():
    """The invited server's answer takes 7 seconds to reach the inviter, and Bob accepts as soon as his sync has the invite.
    In the control the answer is not delayed."""
    accept_slow_invite(is_resident=False)


@must_hold
def resident_s_user_accepts_an_invite_whose_signature_is_slow():
    """As above, on a server that is in the room."""
    accept_slow_invite(is_resident=True)


@must_hold
def retried_invite_of_a_synapse_user_makes_no_second_event():
    """An invite is refused for want of a copy, and an equal request follows. In the control the invited server runs roomstate."""
    with set_up():
        start_together(other := homeserver("B") if CONTROL else Home())
        server, replica = replicas(2)
        room = server.create("invite")
        replica.kill()
        invite = lambda: server.call(in_room(room, "membership"), {"user_id": other.user, "membership": "invite", "sender": server.user}, 60)
        first = invite()
        require(first.status == 429 and "event_id" in first.json, f"the first request gets {first}")
        replica.start()
        second = patiently(30, invite)
        require(second.status == 200, f"the retry gets {second}")
    require(first.json["event_id"] == second.json["event_id"], "the retry has made another event")


run([newcomer_accepts_an_invite_whose_signature_is_slow, resident_s_user_accepts_an_invite_whose_signature_is_slow,
     retried_invite_of_a_synapse_user_makes_no_second_event])
