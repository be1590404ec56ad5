"""Invites of a new room that are delivered late, invites that end while their inviter is silent, and invites of lost names."""
from lib.clients import (
    TOKEN,
    Person,
    accept_loss,
    homeserver,
    put_back,
    replicas,
    take_copy,
)
from lib.federation import API, Network, escape, patiently, require_alike, start_all
from lib.joins import start_unready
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


@must_hold
def witness_that_is_cut_off_brings_no_ended_invite_back():
    """The witness of Bob's server is cut off. A third server then bans Bob, and his inviter tells his server that the invite has ended.
    It must stay so while his server reaches only that witness. In the control the witness is not cut off at first."""
    with set_up():
        host, inviter, witness = homeserver("H"), homeserver("A"), homeserver("W")
        server = homeserver("B", [], [witness])
        (network := Network()).attach(host, inviter, witness, server)
        start_all([host, inviter, witness, server])
        owner, ada, bob = Person(host, "owner"), Person(inviter, "ada"), Person(server, "bob")
        room = owner.create(power_level_content_override={"invite": 0})
        inviter.settle_in(room, [host])
        witness.settle_in(room, [host])
        ada.join(room)
        ada.do(room, "invite", bob)
        require_alike([host, inviter, witness], room, ada.say(room))
        require(within(30, lambda: room in bob.sync(500)["invite"]), "the invite does not come")
        CONTROL or network.cut_off(witness)
        require_alike([host, inviter] + [witness] * CONTROL, room, host.set_membership(room, bob.id, "ban", sender=owner.id))
        require(within(40, lambda: bob.sync(500) and bob.places[room] != "invite"), "Bob's client keeps the invite")
        network.cut_off(witness, server)
    throughout(30, lambda: require(room not in bob.sync(500)["invite"], f"the banned user's client is invited again. Listed: {listed(server)}"))
    require(not listed(server), "the ended invite is listed again")


def register_after_loss(server, name):
    accept_loss(start_unready(server))
    server.kill()
    server.flags[server.flags.index(f"--set=client.registration_token={TOKEN}")] = "--set=client.registration_token=new"
    person = Person(server.start(), name, register=False)
    require(patiently(20, lambda: person.try_to_register("new")).status == 200, f"{name} cannot register")
    return person


@must_hold
def older_invite_opens_no_room_after_a_loss():
    """Ada is invited to another server's closed room, and her account goes with a disk. Whoever then registers her name must neither
    read nor write there, until it has left and is invited anew. In the control the first invite comes after that registration."""
    with set_up():
        host, server = homeserver("A"), homeserver("B")
        start_all([host, server])
        owner = Person(host, "owner")
        owner.say(room := owner.create(preset="private_chat"), "secret")
        take_copy(server)
        ada = Person(server.start(), "ada")
        CONTROL or owner.do(room, "invite", ada)
        put_back(server)
        stranger = register_after_loss(server, "ada")
        CONTROL and owner.do(room, "invite", ada)
        patiently(30, lambda: stranger.ask("POST", f"join/{escape(room)}", {}, server_name=host.name))
        require(owner.membership(room, ada) == "join", "the join is not made")
    if not CONTROL:
        page = patiently(30, lambda: stranger.ask_in(room, "GET", "messages", dir="b"))
        said = patiently(30, lambda: stranger.try_to_say(room))
        require(page.status == said.status == 403, f"a page gets {page}, and a message {said}")
        require("secret" not in str(stranger.sync()), "its sync has the room's history")
        stranger.leave(room)
        require(within(30, lambda: owner.membership(room, ada) == "leave"), "it cannot leave")
        owner.do(room, "invite", ada)
        stranger.join(room, host)
    stranger.say(room)
    require("secret" in str(stranger.scroll(room)), "an invite that is newer than its account does not open the room")


run([witness_that_is_cut_off_brings_no_ended_invite_back,
     older_invite_opens_no_room_after_a_loss, new_room_s_invite_outlasts_a_lost_disk, late_invite_undoes_no_kick_and_no_ban, witnesses_tell_of_a_silent_inviter_s_ended_invite])
