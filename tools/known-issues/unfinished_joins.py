"""Joins without witnesses that are verified, and can then never be finished."""
from lib.clients import Person, accept_loss, homeserver
from lib.federation import ACCOMPLICE, BUSY, Server, escape, require_alike, start_all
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


def lose_before_the_history(shut_out, join_rule="public", contact_vanishes=False, patience_s=120):
    """Returns the newcomer's client, once it has been told where it is, with the room and the moderator."""
    links, servers = Links(), [Server("A"), Server("B"), homeserver("N")]
    contact, moderator, newcomer = servers
    # An ACL knows no ports.
    name = f"{ACCOMPLICE}:{newcomer.port}"
    newcomer.flags, newcomer.name = [name if it == newcomer.name else it for it in newcomer.flags], name
    links.attach(*servers)
    front = Front(contact)
    with set_up():
        start_all(servers)
        newcomer.user = (nia := Person(newcomer, "nia")).id
        room = contact.create(join_rule)
        for user in [moderator.user, nia.id] * (join_rule == "invite"):
            contact.set_membership(room, user, "invite")
        moderator.settle_in(room, [contact])
        require_alike([contact, moderator], room, contact.send(room, "m.room.power_levels", {"users": {moderator.user: 100}}, state_key=""))
        links.separate([moderator], [contact, newcomer])
        front.failed |= PULLING
        last = moderator.say(room) if CONTROL else shut_out(moderator, room, newcomer)
        parent = contact.say(room)
        join = newcomer.join(room, [contact, *[moderator] * contact_vanishes], hangs_up=True)
        require(join.reached("verified"), f"the join: {join}")
        links.heal(), links.separate([moderator], [newcomer])
        require_alike([contact, moderator], room, last, 60)
        if contact_vanishes:
            links.separate([contact], [newcomer]), front.failed.clear()
            require_alike([contact, moderator], room, parent, 60)
            contact.kill()
    front.failed.clear(), links.heal()

    def check():
        require((reply := nia.try_to_say(room)).status == (200 if CONTROL else 403), f"a message gets {reply}")
        require((reply := nia.ask("GET", "joined_rooms")).status == 200 and (room.encode() in reply.body) == CONTROL, f"the list is {reply}")
        # A is the room's only notary, and the operator's message needs one.
        require((reply := try_send(newcomer, room, {"body": "hello"})).status not in BUSY or contact_vanishes, f"the operator's message gets {reply}")
    eventually(patience_s, check)
    return nia, room, moderator


def ban(moderator, room, newcomer):
    return moderator.set_membership(room, newcomer.user, "ban")


def let_in_again(nia, room, moderator):
    if not CONTROL:
        moderator.set_membership(room, nia.id, "leave"), moderator.set_membership(room, nia.id, "invite")
        eventually(60, lambda: nia.join(room, moderator))
    require_alike([moderator], room, nia.say(room), 60)


@must_hold
def join_that_loses_to_a_ban_before_its_history_has_come_ends():
    """A newcomer joins through A, while B bans it beyond a partition. It can fetch the room only after the heal.
    Its user must be told that it is out, and not to wait. After an unban it can join. In the control nobody bans it."""
    let_in_again(*lose_before_the_history(ban, patience_s=80))


@must_hold
def join_that_loses_to_a_ban_ends_although_its_contact_vanishes():
    """The same, but it also names B, and A goes for good after the heal."""
    lose_before_the_history(ban, contact_vanishes=True)


@must_hold
def invited_join_that_loses_to_a_ban_before_its_history_has_come_ends():
    """The same in a closed room."""
    let_in_again(*lose_before_the_history(ban, "invite"))


@must_hold
def join_that_loses_to_an_acl_before_its_history_has_come_ends():
    """The same with an ACL for the ban."""
    lose_before_the_history(lambda moderator, room, _: moderator.send(room, "m.room.server_acl", {"allow": ["*"], "deny": [ACCOMPLICE]}, state_key=""))


@must_hold
def join_whose_contact_loses_its_disk_is_found_at_another_resident():
    """A takes a client's join and passes it on to B, but loses its disk before the newcomer has verified it. The room has that user, so
    its server must get the room. In the control A keeps its disk."""
    front, other, server = Front(contact := Server("A")), Server("B"), homeserver("N")
    with set_up():
        start_all([contact, other, server])
        other.settle_in(room := contact.create(), [contact])
        require_alike([contact, other], room, other.say(room))
        nia = Person(server, "nia")
        front.failed.add("/history")
        joining = Background(lambda: nia.ask("POST", f"join/{escape(room)}", {}, timeout=120, via=contact.name))
        require(within(60, lambda: other.membership(room, nia.id) == "join"), "B does not get the join")
        if not CONTROL:
            contact.wipe(), contact.launch(), accept_loss(contact)
        front.failed.clear()
        joining.result()
    eventually(90, lambda: require((reply := nia.try_to_say(room)).status == 200, f"a message gets {reply}"))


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


run([join_that_loses_to_a_ban_before_its_history_has_come_ends, join_that_loses_to_a_ban_ends_although_its_contact_vanishes,
     invited_join_that_loses_to_a_ban_before_its_history_has_come_ends, join_that_loses_to_an_acl_before_its_history_has_come_ends,
     join_whose_contact_loses_its_disk_is_found_at_another_resident, lost_join_of_a_former_resident_is_listed_no_more], seconds=300)
