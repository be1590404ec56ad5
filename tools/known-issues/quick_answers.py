"""Invites, answers and leaves that race with a Synapse, or that it would pass over."""
import time

from lib.clients import Person, await_fed, become_member, homeserver
from lib.federation import patiently
from lib.gaps import Home, start_together
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)


def user_of(home, name):
    person = Person(home, name, register=False)
    person.token = home.register(name)
    return person


@set_up()
def sam_and_ada(*others):
    """Sam's server is a Synapse, and Ada's is not."""
    start_together(home := Home(), server := homeserver("A"), *others)
    return user_of(home, "sam"), Person(server, "ada")


def answer_at_once(inviter, invited, room, answer):
    """The invited user answers as soon as its long poll has the invite, as a bot does."""
    def wait_and_answer():
        while invited.places.get(room) != "invite":
            invited.sync(5000)
        return patiently(20, lambda: invited.ask_in(room, "POST", answer, {}))
    invited.sync()
    answering = None if CONTROL else Background(wait_and_answer)
    time.sleep(0.2)
    inviter.do(room, "invite", invited)
    return answering.result() if answering else time.sleep(1) or wait_and_answer()


@must_hold
def second_invite_reaches_a_synapse_user():
    """Sam declines while the inviter's server is down, so Synapse closes the invite by itself. Ada invites him again.
    In the control her server is up."""
    with set_up():
        sam, ada = sam_and_ada()
        ada.do(room := ada.create(preset="private_chat"), "invite", sam)
        require(within(30, lambda: sam.sync() and sam.places.get(room) == "invite"), "the first invite does not come")
        CONTROL or ada.server.kill()
        sam.leave(room)
        CONTROL or ada.server.start()
        require(within(30, lambda: sam.sync() and sam.places[room] == "leave"), "Synapse does not close the invite")
        ada.do(room, "invite", sam)
    eventually(15, lambda: require(sam.sync() and sam.places[room] == "invite", "the invite got 200, and Sam is shown none"))


@set_up()
def in_purged_room():
    sam, ada = sam_and_ada()
    room = sam.create()
    kept = [sam.say(room) for _ in range(4)][2]
    CONTROL or sam.server.purge(room, kept)
    sam.server.stop(), sam.server.start()  # its caches still have the events
    ada.join(room, sam.server)
    return sam, ada, room


@must_hold
def leave_of_a_purged_room_outlasts_an_outage():
    """As below, but Synapse is down when she leaves, and her server then restarts. The control is as below."""
    sam, ada, room = in_purged_room()
    CONTROL or sam.server.stop()
    ada.leave(room)
    require(room not in ada.ok("GET", "joined_rooms")["joined_rooms"], "she is still joined")
    ada.server.kill()
    ada.server.start()
    CONTROL or sam.server.start()
    eventually(60, lambda: require(sam.membership(room, ada) == "leave", "Synapse still has her joined"))


@must_hold
def client_can_leave_a_room_whose_history_is_purged():
    """Ada joins a room whose history its Synapse has purged, and gets 200. Then she wants to leave. In the control nothing is purged."""
    sam, ada, room = in_purged_room()

    def leave():
        time.sleep(1)
        require((reply := ada.ask_in(room, "POST", "leave", {})).status == 200, f"her leave gets {reply}")
    eventually(30, leave)
    eventually(15, lambda: require(sam.membership(room, ada) == "leave", "Synapse still has her joined"))


@must_hold
def quick_decline_of_a_synapse_s_invite_is_made():
    """Ada declines each of eight invites as soon as her sync has it. In the control she waits for a second."""
    with set_up():
        sam, ada = sam_and_ada()
        rooms = [sam.create(preset="private_chat") for _ in range(8)]
        declined = [it for it in rooms if answer_at_once(sam, ada, it, "leave").status == 200]
    left = lambda: sum(sam.membership(it, ada) == "leave" for it in declined)
    eventually(30, lambda: require(left() == len(declined), f"{len(declined)} declines got 200, and {left()} are made"))


@must_hold
def member_s_user_accepts_a_synapse_s_invite_at_once():
    """On a member, each of 20 users accepts its invite as soon as its sync has it. In the control they wait for a second."""
    with set_up():
        member = homeserver("M", witnesses=[witness := homeserver("W")])
        sam, ada = sam_and_ada(witness, member)
        ada.join(room := sam.create(), sam.server)
        witness.settle_in(room, [ada.server])
        become_member(member, room, ada.server)
        Person(member, "mia").join(room)
        ada.await_event(room, sam.put(room, "m.room.join_rules", {"join_rule": "invite"}))
        await_fed(member, room)
        replies = [answer_at_once(sam, Person(member, f"bot{it}"), room, "join") for it in range(20)]
    refused = [it for it in replies if it.status != 200]
    require(not refused, f"{len(refused)} get {refused and refused[0]}")


run([
    leave_of_a_purged_room_outlasts_an_outage,
    second_invite_reaches_a_synapse_user,
    client_can_leave_a_room_whose_history_is_purged,
    quick_decline_of_a_synapse_s_invite_is_made,
    member_s_user_accepts_a_synapse_s_invite_at_once,
])
