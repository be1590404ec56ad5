"""Joins without witnesses that are verified, and can then never be finished."""
from lib.clients import Person, accept_loss, homeserver
from lib.federation import BUSY, Server, require_alike, start_all
from lib.joins import join_status, try_send
from lib.members import Links
from lib.module import Front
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

PULLING = {"/log", "/packed", "/chunk"}


def join_that_loses_to_a_ban_before_its_history_has_come_ends():
    """A newcomer joins through A, while B bans it beyond a partition. It can fetch the room only after the heal.
    Its user must be told that it is out, and not to wait. In the control nobody bans it."""
    links, servers = Links(), [Server(label) for label in "ABN"]
    contact, moderator, newcomer = servers
    links.attach(*servers)
    front = Front(contact)
    with set_up():
        start_all(servers)
        moderator.settle_in(room := contact.create(), [contact])
        require_alike([contact, moderator], room, contact.send(room, "m.room.power_levels", {"users": {moderator.user: 50}}, state_key=""))
        links.separate([moderator], [contact, newcomer])
        front.failed |= PULLING
        last = moderator.say(room) if CONTROL else moderator.set_membership(room, newcomer.user, "ban")
        contact.say(room)
        require((join := newcomer.join(room, [contact])).reached("verified"), f"the join: {join}")
        links.heal(), links.separate([moderator], [newcomer])
        require_alike([contact, moderator], room, last, 60)
    front.failed.clear(), links.heal()
    eventually(80, lambda: require((reply := try_send(newcomer, room, {"body": "hello"})).status not in BUSY, f"a message gets {reply}"))


@must_hold
def lost_join_of_a_former_resident_is_listed_no_more():
    """Bob has left Ada's closed room, is invited again and joins. Her server loses its disk before his has the invite. Once that join is
    withdrawn, he must not be in the room, nor be told to wait for it. In the control her server keeps its disk, and he is in the room."""
    front, server = Front(home := homeserver("A")), homeserver("B")
    with set_up():
        start_all([home, server])
        ada, bob = Person(home, "ada"), Person(server, "bob")
        ada.do(room := ada.create(preset="private_chat"), "invite", bob)
        bob.join(room, home), bob.leave(room)
        require(within(30, lambda: join_status(server, room).get("withdrawn") and home.membership(room, bob.id) == "leave"), "he has not left")
        front.failed |= PULLING
        ada.say(room), ada.do(room, "invite", bob), ada.say(room)
        Background(bob.ask_in, room, "POST", "join", {})
        require(within(30, lambda: not (it := join_status(server, room)).get("withdrawn") and it.get("stage") == "verified"), "the join is not verified")
        if not CONTROL:
            home.wipe(), home.launch(), accept_loss(home)
        front.failed.clear()
        require(CONTROL or within(150, lambda: join_status(server, room).get("withdrawn")), "the join is not withdrawn")

    def check():
        require((reply := bob.ask_in(room, "GET", "state")).status not in BUSY, f"the state gets {reply}")
        require((room.encode() in (reply := bob.ask("GET", "joined_rooms")).body) == CONTROL, f"the list is {reply}")
    eventually(20, check)


run([join_that_loses_to_a_ban_before_its_history_has_come_ends, lost_join_of_a_former_resident_is_listed_no_more], seconds=300)
