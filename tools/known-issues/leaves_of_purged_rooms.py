"""Joins through a Synapse whose history has yet to come, or is purged, and how they end."""
import time

from lib.clients import Person, homeserver
from lib.federation import escape
from lib.gaps import Home, start_together, unreachable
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


@set_up()
def sam_and_ada():
    """Sam's server is a Synapse, and Ada's is not."""
    start_together(home := Home(), server := homeserver("A"))
    sam = Person(home, "sam", register=False)
    sam.token = home.register("sam")
    return sam, Person(server, "ada")


def go_on_and_purge(sam, room):
    kept = [sam.say(room) for _ in range(6)][4]
    CONTROL or sam.server.purge(room, kept)
    sam.server.stop(), sam.server.start()  # its caches still have the events


def is_listed(person, room):
    return room in person.ok("GET", "joined_rooms")["joined_rooms"]


def require_leave(person, room):
    reply = person.ask_in(room, "POST", "leave", {})
    require(reply.status == 200 and not is_listed(person, room), f"her leave gets {reply}, and joined_rooms has the room: {is_listed(person, room)}")


@must_hold
def returning_user_can_leave_a_room_whose_history_is_purged():
    """Ada has been in the room before. She joins again, and leaves. Her server then restarts. In the control nothing is purged."""
    with set_up():
        sam, ada = sam_and_ada()
        ada.join(room := sam.create(), sam.server)
        ada.leave(room)
        require(within(30, lambda: sam.membership(room, ada) == "leave"), "her first leave does not arrive")
        go_on_and_purge(sam, room)
        ada.join(room, sam.server)
        ada.ask_in(room, "POST", "leave", {})
        require(within(30, lambda: sam.membership(room, ada) == "leave"), "her second leave does not arrive")
        ada.server.kill(), ada.server.start()
    eventually(20, lambda: require_leave(ada, room))


@must_hold
def returning_user_can_leave_while_the_history_is_fetched():
    """Nothing is purged. Ada joins again after 500 messages, and leaves once `joined_rooms` has the room. In the control she waits for her join's answer."""
    with set_up():
        sam, ada = sam_and_ada()
        ada.join(room := sam.create(), sam.server)
        ada.leave(room)
        require(within(30, lambda: sam.membership(room, ada) == "leave"), "her first leave does not arrive")
        for _ in range(500):
            sam.say(room)
        joining = Background(lambda: ada.ask("POST", f"join/{escape(room)}", {}, server_name=sam.server.name))
        CONTROL and joining.result()
        while not is_listed(ada, room):
            time.sleep(0.005)
    eventually(30, lambda: require_leave(ada, room))


@must_hold
def owed_leave_is_made_although_another_user_has_joined():
    """Synapse goes down while Ada's server fetches the history, and she leaves. When it is back, Bob, of her server, joins.
    In the control he does not."""
    with set_up():
        sam, ada = sam_and_ada()
        bob, room = Person(ada.server, "bob"), sam.create()
        for _ in range(150):
            sam.say(room)
        Background(lambda: ada.ask("POST", f"join/{escape(room)}", {}, server_name=sam.server.name))
        while not is_listed(ada, room):
            time.sleep(0.003)
        sam.server.kill()
        require_leave(ada, room)
        between_two_offers = time.monotonic() + 40
        unreachable(sam.server), sam.server.start()
        time.sleep(max(0, between_two_offers - time.monotonic()))
        unreachable()
        CONTROL or bob.join(room, sam.server)
    eventually(30, lambda: require(sam.membership(room, ada) == "leave",
                                   f"her leave got 200, Synapse has her joined, and joined_rooms has the room: {is_listed(ada, room)}"))


@must_hold
def next_user_s_join_of_a_purged_room_brings_no_leaver_back():
    """Ada joins and leaves. Then Bob, of her server, joins. In the control nothing is purged."""
    with set_up():
        sam, ada = sam_and_ada()
        go_on_and_purge(sam, room := sam.create())
        ada.join(room, sam.server), ada.leave(room)
        require(not is_listed(ada, room), "her leave does not end her join")
        Person(ada.server, "bob").join(room, sam.server)
    eventually(10, lambda: require(not is_listed(ada, room), f"Synapse has her as {sam.membership(room, ada)}, and joined_rooms has the room again"))


@must_hold
def kicked_user_s_second_join_of_a_purged_room_is_made():
    """Ada joins, is kicked and invited, and accepts. In the control nothing is purged."""
    with set_up():
        sam, ada = sam_and_ada()
        go_on_and_purge(sam, room := sam.create())
        ada.join(room, sam.server)
        CONTROL and sam.await_event(room, ada.say(room))
        sam.do(room, "kick", ada), time.sleep(1), sam.do(room, "invite", ada)
        require(within(30, lambda: ada.sync() and ada.places.get(room) == "invite"), "the invite does not come")
        time.sleep(1)
        ada.join(room, sam.server)
    eventually(15, lambda: require((found := sam.membership(room, ada)) == "join", f"her join got 200, and Synapse has her as {found}"))


run([returning_user_can_leave_a_room_whose_history_is_purged, returning_user_can_leave_while_the_history_is_fetched,
     owed_leave_is_made_although_another_user_has_joined, next_user_s_join_of_a_purged_room_brings_no_leaver_back,
     kicked_user_s_second_join_of_a_purged_room_is_made], seconds=240)
