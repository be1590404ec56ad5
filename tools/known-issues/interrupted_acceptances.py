"""A decline that follows an interrupted acceptance."""
import time

from lib.clients import Person, homeserver
from lib.federation import Server, require_alike, start_all
from lib.members import Front, Links
from lib.replicas import Machine
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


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


run([leave_after_an_interrupted_join_outlasts_the_contact_s_lost_disk])
