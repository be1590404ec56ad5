"""Kicks that a Synapse makes while the kicked user's server is fetching the room, or is down."""
import threading
import time
from urllib.parse import unquote

from lib.clients import Person, homeserver
from lib.federation import ATTACKER, escape
from lib.gaps import Home, start_together
from lib.members import Front, Links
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


@set_up()
def sam_and_ada(home, server):
    start_together(home, server)
    sam = Person(home, "sam", register=False)
    sam.token = home.register("sam")
    return sam, Person(server, "ada")


def join(ada, room, sam):
    return ada.ask("POST", f"join/{escape(room)}", {}, server_name=sam.server.name)


def require_way_back(ada, room, sam):
    def check():
        reply, found = join(ada, room, sam), sam.membership(room, ada)
        require(reply.status == 200 and found == "join", f"Synapse has her as {found}, and her join gets {reply}")
    eventually(30, check)


def kick_during_a_slow_page(is_answered_first):
    with set_up():
        links, may_come = Links(), threading.Event()
        home, server = Home(), homeserver("A", links=links)

        def delay_history(endpoint, _, forward):
            answer = is_answered_first and forward()
            unquote(endpoint)[0] == "!" and may_come.wait(15)
            return answer or forward()
        Front(links, server, home).meddle = delay_history
        sam, ada = sam_and_ada(home, server)
        joining = Background(join, ada, room := sam.create(), sam)
        require(within(30, lambda: sam.membership(room, ada) == "join"), "Synapse does not take the join")
        time.sleep(1)
        if CONTROL:
            may_come.set(), joining.result(), sam.await_event(room, ada.say(room))
        sam.do(room, "kick", ada)
        time.sleep(3)
        may_come.set(), joining.result()
    require_way_back(ada, room, sam)


@must_hold
def user_kicked_while_the_last_page_travels_can_join_again():
    """The room's only page of history is slow on its way, and Sam kicks Ada meanwhile. In the control he waits until she has it."""
    kick_during_a_slow_page(is_answered_first=True)


@must_hold
def user_kicked_before_the_history_is_given_can_join_again():
    """As above, but it is the request that is slow, so Synapse refuses it."""
    kick_during_a_slow_page(is_answered_first=False)


@set_up()
def kick_during_an_outage():
    sam, ada = sam_and_ada(Home(), homeserver("A"))
    ada.join(room := sam.create(), sam.server)
    sam.await_event(room, ada.say(room))
    CONTROL or ada.server.kill()
    sam.say(room), sam.do(room, "kick", ada), sam.say(room)
    time.sleep(3)
    if not CONTROL:
        sam.server.stop(), sam.server.start(), ada.server.start()
    time.sleep(10)
    return ada, room, sam


@must_hold
def user_kicked_during_an_outage_can_join_again():
    """While Ada's server is down, Sam speaks, kicks her and speaks again. In the control her server is up."""
    require_way_back(*kick_during_an_outage())


@must_hold
def user_kicked_during_an_outage_can_leave():
    """As above, but she wants the room off her list first."""
    ada, room, sam = kick_during_an_outage()

    def check():
        reply = ada.ask_in(room, "POST", "leave", {})
        require(room not in ada.ok("GET", "joined_rooms")["joined_rooms"], f"she keeps the room, and her leave gets {reply}")
        require(reply.status == 200, f"her leave gets {reply}")
    since = ada.ok("GET", "sync")["next_batch"]
    eventually(15, check)
    news = ada.ok("GET", "sync", since=since)["rooms"]
    require(room not in news["join"] and (CONTROL or room in news["leave"]), f"her next sync has {news}")
    ada.server.kill(), ada.server.start()
    eventually(20, lambda: require(room not in ada.ok("GET", "joined_rooms")["joined_rooms"], "the room is back after a restart"))
    require_way_back(ada, room, sam)
    eventually(20, lambda: sam.await_event(room, ada.say(room)))


@set_up()
def leave_under_an_acl():
    """Synapse denies Ada's server while that is down, and she leaves. Al, its other user, stays."""
    server = homeserver("A")
    server.name = f"{ATTACKER}:{server.port}"  # an ACL ignores ports, so it needs another address than Synapse's
    for flag in "--name", "--listen":
        server.flags[server.flags.index(flag) + 1] = server.name
    sam, ada = sam_and_ada(Home(), server)
    ada.join(room := sam.create(), sam.server), (al := Person(server, "al")).join(room, sam.server)
    sam.await_event(room, al.say(room))
    server.kill(), sam.say(room), set_acl(sam, room, [] if CONTROL else [ATTACKER]), sam.say(room)
    sam.server.stop(), sam.server.start(), server.start()
    require(within(30, lambda: CONTROL or al.try_to_say(room).status == 503), "the server does not notice the ACL")
    require((reply := ada.ask_in(room, "POST", "leave", {})).status == 200, f"her leave gets {reply}")
    return ada, room, sam


def set_acl(sam, room, denied):
    sam.put(room, "m.room.server_acl", {"allow": ["*"], "allow_ip_literals": True, "deny": denied})


@must_hold
def leave_under_an_acl_is_made_once_that_is_lifted():
    """In the control the ACL denies nobody."""
    ada, room, sam = leave_under_an_acl()
    set_acl(sam, room, [])
    require(within(60, lambda: sam.membership(room, ada) == "leave"), "Synapse still has her as joined")


@must_hold
def join_takes_back_a_leave_that_an_acl_has_refused():
    """She joins again as soon as the ACL is lifted, and must stay. In the control the ACL denies nobody."""
    ada, room, sam = leave_under_an_acl()
    set_acl(sam, room, [])
    require_way_back(ada, room, sam)

    def check():
        require(sam.membership(room, ada) == "join" and room in ada.ok("GET", "joined_rooms")["joined_rooms"], "she is out again")
    throughout(10, check)


run([leave_under_an_acl_is_made_once_that_is_lifted, join_takes_back_a_leave_that_an_acl_has_refused,
     user_kicked_while_the_last_page_travels_can_join_again, user_kicked_before_the_history_is_given_can_join_again,
     user_kicked_during_an_outage_can_join_again, user_kicked_during_an_outage_can_leave], seconds=240)
