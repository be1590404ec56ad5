"""A lost account's name that is registered again, in the rooms of other servers."""
from lib import clients
from lib.clients import Person, accept_loss, become_member, homeserver
from lib.federation import escape, patiently, start_all
from lib.replicas import launch_with_clock
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


@set_up()
def register_after_a_loss(server, is_given_back):
    """The server loses its disk, and Ada's name is registered with the common token, unless the operator gives it back."""
    server.wipe()
    server.launch()
    accept_loss(server)
    server.kill()
    server.flags += ["--set=client.registration_token=a-new-token", *["--set=client.returned_names=ada:hers"] * is_given_back]
    server.start()
    clients.TOKEN = "hers" if is_given_back else "a-new-token"
    return Person(server, "ada")


@must_hold
def refused_join_of_a_locked_account_is_not_made():
    """Ada has once been in Bob's room. Her server loses its disk, and her name is registered again. Bob invites her. If her join is
    refused, she must not be in the room, and in any case she must read nothing. In the control the operator gives her name back."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        ada.join(room := bob.create(preset="private_chat", invite=[ada.id]), b)
        ada.leave(room)
        require(within(20, lambda: bob.membership(room, ada) == "leave"), "the leave does not arrive")
        bob.do(room, "invite", ada := register_after_a_loss(a, CONTROL))
        require(within(20, lambda: room in ada.sync()["invite"]), "the invite does not arrive")
    reply = ada.ask("POST", f"join/{escape(room)}", {})
    require(reply.status != 403 or not within(5, lambda: bob.membership(room, ada) == "join"), f"she is in the room, although her join got {reply}")
    replies = [ada.ask_in(room, "GET", "messages", dir="b"), ada.ask("GET", "sync"), ada.try_to_say(room)]
    require(all(it.status == (200 if CONTROL else 403) for it in replies), f"a page, a sync and a send get {', '.join(map(str, replies))}")


@must_hold
def room_with_an_older_power_is_in_sync():
    """Ada's name has had power in Bob's public room since before her account. That keeps her from writing there, and not from
    reading. In the control the operator gives her name back."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        bob.set_level(room := bob.create(), ada, 50)
        (ada := register_after_a_loss(a, CONTROL)).join(room, b)
        ada.await_event(room, bob.say(room, "hello there"))
    require(within(10, lambda: (ada.sync(), "hello there" in clients.bodies(ada.timelines.get(room, [])))[1]), "no sync has the message")


def require_no_older_power(is_member):
    with set_up():
        b, witness = homeserver("B"), homeserver("W")
        a = homeserver("A", [], [witness] * is_member)
        start_all([a, b, witness])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        Person(witness, "will").join(room := bob.create(), b)
        bob.set_level(room, ada, 50)
        ada = register_after_a_loss(a, CONTROL)
        for default in 50, 0:
            bob.put(room, LEVELS, bob.ok_in(room, "GET", f"state/{LEVELS}/") | {"users_default": default})
        is_member and become_member(a, room, b)

    def ban():
        patiently(20, lambda: ada.ask("POST", f"join/{escape(room)}", {}, server_name=b.name))
        return patiently(20, lambda: ada.ask_in(room, "POST", "ban", {"user_id": "@cy:other.invalid"}))
    require((reply := ban()).status == (200 if CONTROL else 403), f"a ban with the older power gets {reply}")
    bob.set_level(room, ada, 0)
    bob.set_level(room, ada, 50)
    eventually(20, lambda: require((reply := ban()).status == 200, f"a ban with a power that was given anew gets {reply}"))


@must_hold
def resident_gives_no_stranger_the_power_of_a_lost_name():
    """Ada is made a moderator of Bob's public room, which she has yet to join. Her server loses its disk, her name is registered again,
    and everybody has her level for a while. That account must not ban until Bob has taken the power and given it anew.
    In the control the operator gives her name back."""
    require_no_older_power(is_member=False)


@must_hold
def member_gives_no_stranger_the_power_of_a_lost_name():
    """The same on a member server."""
    require_no_older_power(is_member=True)


def require_closed_under_a_slow_clock(has_joined):
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        room = bob.create(preset="private_chat", invite=[ada.id])
        require(within(20, lambda: room in ada.sync()["invite"]), "the invite does not arrive")
        has_joined and ada.join(room, b)
        bob.say(room, "secret")
        a.launch = lambda: launch_with_clock(a, "+0" if CONTROL else "-5m")
        stranger = register_after_a_loss(a, is_given_back=False)
    patiently(20, lambda: stranger.ask("POST", f"join/{escape(room)}", {}, server_name=b.name))
    require(b"secret" not in patiently(20, lambda: stranger.ask_in(room, "GET", "messages", dir="b")).body, "the stranger reads the closed room")


@must_hold
def slow_clock_gives_no_stranger_the_room_of_a_lost_name():
    """Ada joins Bob's closed room. Her server loses its disk, and comes back with a clock that is five minutes behind. A stranger
    registers her name, and must not read that room. In the control the clock is right."""
    require_closed_under_a_slow_clock(has_joined=True)


@must_hold
def slow_clock_gives_no_stranger_the_invite_of_a_lost_name():
    """The same where Ada has only been invited."""
    require_closed_under_a_slow_clock(has_joined=False)


@must_hold
def slow_clock_gives_no_stranger_the_power_of_a_lost_name():
    """The same where Ada has been made a moderator of a public room that she has yet to join."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        ada, bob = Person(a, "ada"), Person(b, "bob")
        bob.set_level(room := bob.create(), ada, 50)
        a.launch = lambda: launch_with_clock(a, "+0" if CONTROL else "-5m")
        (stranger := register_after_a_loss(a, is_given_back=False)).join(room, b)
    reply = patiently(20, lambda: stranger.ask_in(room, "POST", "ban", {"user_id": "@cy:other.invalid"}))
    require(reply.status == 403, f"a ban with the older power gets {reply}")


@must_hold
def new_account_uses_what_it_is_given_after_a_loss():
    """An account that is made after a loss is invited to chats with their maker's power, on its own server and on another, and makes a
    room. It must be able to use each, under its display name. In the control the operator gives that name back."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        Person(a, "ada")
        bob, ada = Person(b, "bob"), register_after_a_loss(a, CONTROL)
        clients.TOKEN = "a-new-token"
        cy = Person(a, "cy")
    rooms = [ada.create()]
    for maker in bob, cy:
        for version in "11", "12":
            rooms.append(room := maker.create(preset="trusted_private_chat", invite=[ada.id], room_version=version))
            require(within(20, lambda room=room: room in ada.sync()["invite"]), "the invite does not arrive")
            ada.join(room, maker.server)
    for room in rooms:
        reply = patiently(20, lambda room=room: ada.ask_in(room, "PUT", "state/m.room.topic/", {"topic": "mine"}))
        require(reply.status == 200, f"setting the topic gets {reply}")
        require(ada.ok_in(room, "GET", f"state/m.room.member/{escape(ada.id)}").get("displayname") == "ada", "her join lacks her name")


@must_hold
def new_account_joins_a_public_room_with_one_event():
    """An account that is made after a loss joins another server's public room. Its display name must be in that join, since a second
    event would undo a kick that crosses it. In the control the operator gives that name back."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        Person(a, "ada")
        bob, ada = Person(b, "bob"), register_after_a_loss(a, CONTROL)
    for version in "11", "12":
        ada.join(room := bob.create(room_version=version), b)
        bob.await_event(room, ada.say(room, "hello"))
        names = [it["content"].get("displayname") for it in bob.scroll(room) if it.get("state_key") == ada.id]
        require(names == ["ada"], f"her memberships have the names {names}")


run([
    refused_join_of_a_locked_account_is_not_made,
    room_with_an_older_power_is_in_sync,
    resident_gives_no_stranger_the_power_of_a_lost_name,
    member_gives_no_stranger_the_power_of_a_lost_name,
    slow_clock_gives_no_stranger_the_room_of_a_lost_name,
    slow_clock_gives_no_stranger_the_invite_of_a_lost_name,
    slow_clock_gives_no_stranger_the_power_of_a_lost_name,
    new_account_uses_what_it_is_given_after_a_loss,
    new_account_joins_a_public_room_with_one_event,
], seconds=200)
