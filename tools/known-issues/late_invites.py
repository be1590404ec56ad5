"""Invites of a new room that are delivered late, and invites that end while their inviter is silent."""
from lib.clients import Person, homeserver, replicas
from lib.federation import API, require_alike, start_all
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


@set_up()
def chat_with_absent(server, names):
    """Ada makes a room, and invites users whose server is down."""
    away = homeserver("B").start()
    ada, guests = Person(server, "ada"), [Person(away, name) for name in names]
    CONTROL or away.kill()
    return ada, guests, ada.create(preset="private_chat", is_direct=True, invite=[it.id for it in guests])


@must_hold
def new_room_s_invite_outlasts_a_lost_disk():
    """Ada's server restarts while it owes the invite, and then loses its disk. In the control Bob's server is up."""
    server, _ = replicas(2)
    ada, [bob], room = chat_with_absent(server, ["bob"])
    with set_up():
        server.kill()
        server.start()
        server.wipe()
        start_all([server] + [bob.server] * (not CONTROL))
    require(within(60, lambda: ada.membership(room, bob) == "invite"), "Bob is never invited")
    require(within(30, lambda: room in bob.sync(500)["invite"]), "his client does not get the invite")


@must_hold
def late_invite_undoes_no_kick_and_no_ban():
    """Ada kicks one of the absent users, and bans and unbans another. Her server restarts. Only the last may be invited.
    In the control their server is up."""
    with set_up():
        server = homeserver("A").start()
    ada, [kicked, pardoned, wanted], room = chat_with_absent(server, ["kicked", "pardoned", "wanted"])
    ada.do(room, "kick", kicked)
    ada.do(room, "ban", pardoned)
    ada.do(room, "unban", pardoned)
    server.kill()
    start_all([server] + [wanted.server] * (not CONTROL))
    require(within(60, lambda: ada.membership(room, wanted) == "invite"), "the last is never invited")
    throughout(3, lambda: require("invite" not in [ada.membership(room, it) for it in (kicked, pardoned)], "a removal is undone"))


def listed(server):
    return sorted(it["user_id"] for it in server.ok("the invites", f"{API}/invites").json["invites"])


@must_hold
def witnesses_tell_of_a_silent_inviter_s_ended_invite():
    """A third server bans one of two invited users while the inviter is down. Their server is not in the room, but its witness is.
    In the control the inviter is up."""
    with set_up():
        host, inviter, witness = homeserver("H"), homeserver("A"), homeserver("W")
        server = homeserver("B", [], [witness])
        start_all([host, inviter, witness, server])
        owner, ada = Person(host, "owner"), Person(inviter, "ada")
        bob, cy = Person(server, "bob"), Person(server, "cy")
        room = owner.create(power_level_content_override={"invite": 0})
        inviter.settle_in(room, [host])
        witness.settle_in(room, [host])
        ada.join(room)
        for guest in bob, cy:
            ada.do(room, "invite", guest)
        require_alike([host, inviter, witness], room, ada.say(room))
        require(within(30, lambda: room in bob.sync(500)["invite"]), "the invite does not come")
        CONTROL or inviter.kill()
        ban = host.set_membership(room, bob.id, "ban", sender=owner.id)
        require_alike([host, witness], room, ban)
    require(within(40, lambda: listed(server) == [cy.id]), f"the listed invites are of {listed(server)}")
    require(within(40, lambda: bob.sync(500) and bob.places[room] != "invite"), "Bob's client keeps the invite")
    require(room in cy.ok("GET", "sync")["rooms"]["invite"], "the invite that stands is gone")


run([new_room_s_invite_outlasts_a_lost_disk, late_invite_undoes_no_kick_and_no_ban, witnesses_tell_of_a_silent_inviter_s_ended_invite])
