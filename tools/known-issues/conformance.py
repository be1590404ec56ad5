"""What other people's bug reports, the Matrix specification, real clients and a real Synapse expect."""
import asyncio
import time

import nio
from lib.clients import MEMBER, homeserver
from lib.federation import BUSY, HONEST, escape, patiently
from lib.members import Links
from lib.outside import ACL, person, restricted_to, synapse
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    stated_limit,
    within,
)

LAZY = {"room": {"state": {"lazy_load_members": True}}}
REFUSED = (400, 403)


@must_hold
def redacted_acl_shuts_nobody_out():
    """A moderator, who may not change the ACL, redacts it. Synapse is restarted, which empties its caches.
    In the control the moderator redacts a message."""
    with set_up():
        a, s = homeserver("A").start(), synapse()
        ada, mod, sam = person(a, "ada"), person(a, "mod"), person(s, "sam")
        room = ada.create()
        mod.join(room)
        sam.join(room, a)
        ada.set_level(room, mod, 50)
        acl, message = ada.put(room, ACL, {"allow": ["*"], "deny": ["spam.example"]}), ada.say(room)
        sam.await_event(room, message)
    reply = mod.ask_in(room, "PUT", f"redact/{escape(message if CONTROL else acl)}/1", {})
    if reply.status in REFUSED:
        return f"the redaction gets {reply}"
    with set_up():
        later = ada.say(room)
        within(10, lambda: sam.sees(room, later))
        s.stop()
        s.start()
    ada.put(room, ACL, {"allow": ["*"]})
    last = ada.say(room)
    require(within(45, lambda: sam.sees(room, last)), f"the redaction got {reply.status}. Synapse's ACL is now "
            f"{sam.ok_in(room, 'GET', f'state/{ACL}/')}, and it takes neither the owner's new ACL nor a message in 45 s")


@must_hold
def redacted_power_levels_split_no_room():
    """In a private room of version 10, the owner redacts the power levels. A plain user of Synapse then invites a friend,
    who joins. In the control the owner redacts a message."""
    with set_up():
        a, s = homeserver("A").start(), synapse()
        ada, sam, friend = person(a, "ada"), person(s, "sam"), person(s, "friend")
        room = ada.create(room_version="10", preset="private_chat", invite=[sam.id], power_level_content_override={"invite": 50})
        sam.join(room, a)
        levels, message = ada.set_level(room, sam, 1), ada.say(room)
        sam.await_event(room, message)
    ada.ask_in(room, "PUT", f"redact/{escape(message if CONTROL else levels)}/1", {})
    with set_up():
        sam.await_event(room, ada.say(room))
    sam.ask_in(room, "POST", "invite", {"user_id": friend.id})
    friend.ask("POST", f"join/{escape(room)}", {})
    ada.await_event(room, sam.say(room))
    sam.await_event(room, secret := ada.say(room, "SECRET"))

    def check():
        ours, theirs = ada.membership(room, friend), sam.membership(room, friend)
        require(ours == theirs, f"the friend's membership is {ours} here and {theirs} on Synapse"
                + ", where it reads the owner's messages" * friend.sees(room, secret))
    eventually(15, check)


@must_hold
def acl_without_allow_can_be_mended():
    """The owner sets an ACL that has only `deny`, sees the mistake and mends it. In the control it has `allow` too."""
    with set_up():
        a, b = homeserver("A").start(), homeserver("B").start()
        ada, bob = person(a, "ada"), person(b, "bob")
        room = ada.create()
        bob.join(room, a)
        bob.await_event(room, ada.say(room))
    right = {"allow": ["*"], "deny": ["spam.example"]}
    reply = ada.ask_in(room, "PUT", f"state/{ACL}/", right if CONTROL else {"deny": ["spam.example"]})
    if reply.status in REFUSED:
        return f"the ACL gets {reply}"
    within(10, lambda: bob.sees(room, reply.json["event_id"]))
    ada.put(room, ACL, right)
    last = ada.say(room)
    require(within(100, lambda: bob.sees(room, last)), "the ACL, its repair and a message all got 200, and after 100 s "
            f"the other server lacks the message and has the ACL {bob.ask_in(room, 'GET', f'state/{ACL}/')}")


@must_hold
def declined_invite_ends_for_the_client():
    """A user declines one invite from another server, and a second is taken back. Its client applies each sync's events,
    as matrix-js-sdk does. In the control the inviter is on the same server."""
    with set_up():
        b = homeserver("B").start()
        ada, bob = person(b if CONTROL else homeserver("A").start(), "ada"), person(b, "bob")
        declined, withdrawn = (ada.create(preset="private_chat", invite=[bob.id]) for _ in range(2))
        require(within(20, lambda: bob.sync() and len(bob.places) == 2), "the invites do not come")
        bob.leave(declined)
        ada.do(withdrawn, "kick", bob)

    def check():
        bob.sync()
        told = [bob.believes(room, MEMBER, bob.id).get("membership") for room in (declined, withdrawn)]
        require(told == ["leave"] * 2, f"the rooms are under {list(bob.places.values())}, with the own memberships {told}")
    eventually(15, check)


@must_hold
def alias_outlasts_its_server_s_users():
    """A room's founder leaves, and the room goes on elsewhere. A newcomer joins by its alias. In the control the founder stays."""
    with set_up():
        a, b, c = (homeserver(label).start() for label in "ABC")
        ada, bob, cat = person(a, "ada"), person(b, "bob"), person(c, "cat")
        room, alias = ada.create(room_alias_name="club"), f"#club:{a.name}"
        bob.join(alias)
        ada.await_event(room, bob.say(room))
        if not CONTROL:
            ada.leave(room)
            require(within(20, lambda: bob.membership(room, ada) == "leave"), "the leave does not arrive")
    eventually(20, lambda: require((reply := cat.ask("POST", f"join/{escape(alias)}", {})).status == 200, f"the join gets {reply}"))


@must_hold
def returning_client_learns_of_a_ban():
    """A client with lazy members leaves a room. Somebody is banned, and the client joins again. In the control it stays."""
    with set_up():
        a = homeserver("A").start()
        ada, eve, cat = (person(a, name) for name in ("ada", "eve", "cat"))
        room, cat.filter = ada.create(name="Club"), LAZY
        eve.join(room)
        cat.join(room)
        cat.sync()
        if not CONTROL:
            cat.leave(room)
            cat.sync()
        ada.do(room, "ban", eve)
        for _ in range(15):
            ada.say(room)
        cat.join(room)
    cat.sync()
    told = cat.believes(room, MEMBER, eve.id).get("membership")
    require(told == "ban", f"for the client the banned user's membership is {told}")


@must_hold
def room_without_a_name_has_heroes():
    """One room's name is removed, and the other user of a second room leaves. A client must still be told whom to name them after.
    In the control the first never has a name, and the user stays."""
    with set_up():
        a = homeserver("A").start()
        ada, bob = person(a, "ada"), person(a, "bob")
        rooms, ada.filter = [ada.create(), ada.create()], LAZY
        for room in rooms:
            bob.join(room)
        if not CONTROL:
            for name in "Plans", "":
                ada.put(rooms[0], "m.room.name", {"name": name})
            bob.leave(rooms[1])
    joined = ada.sync()["join"]
    heroes = [joined[room]["summary"].get("m.heroes") for room in rooms]
    require(heroes == [[bob.id]] * 2, f"the heroes are {heroes[0]} without a name, and {heroes[1]} after the leave")


@must_hold
def dead_alias_blocks_no_change():
    """A user deletes its alias, which the room lists. The owner then changes only the main alias. In the control nothing is deleted."""
    with set_up():
        a = homeserver("A").start()
        ada, bob = person(a, "ada"), person(a, "bob")
        room, (main, other) = ada.create(), (f"#{name}:{a.name}" for name in ("main", "other"))
        bob.join(room)
        for user, alias in (ada, main), (bob, other):
            user.ok("PUT", f"directory/room/{escape(alias)}", {"room_id": room})
        ada.put(room, "m.room.canonical_alias", {"alt_aliases": [other]})
        if not CONTROL:
            bob.ok("DELETE", f"directory/room/{escape(other)}")
    content = ada.ok_in(room, "GET", "state/m.room.canonical_alias/") | {"alias": main}
    reply = ada.ask_in(room, "PUT", "state/m.room.canonical_alias/", content)
    require(reply.status == 200, f"the change gets {reply}")


@must_hold
def synapse_s_rate_limit_is_a_wait():
    """A user invites one user of a Synapse with default limits to seven rooms. In the control that Synapse has no limit."""
    with set_up():
        ada, sam = person(homeserver("A").start(), "ada"), person(synapse(limits_invites=not CONTROL), "sam")
        rooms = [ada.create() for _ in range(7)]
    for room in rooms:
        reply = ada.ask_in(room, "POST", "invite", {"user_id": sam.id})
        require(reply.status in (200, *BUSY), f"invite {rooms.index(room) + 1} gets {reply}")


@must_hold
def own_message_is_known_after_a_restart():
    """The server restarts between a client's message and its next sync. In the control it does not."""
    with set_up():
        a = homeserver("A").start()
        ada = person(a, "ada")
        room = ada.create()
        ada.sync()
        sent = ada.ok_in(room, "PUT", "send/m.room.message/first", {"msgtype": "m.text", "body": "hello"})["event_id"]
        if not CONTROL:
            a.process.terminate()
            a.process.wait()
            a.start()
        require(within(20, lambda: ada.sync() and ada.timelines[room][-1]["event_id"] == sent), "the message does not come")
    told = ada.timelines[room][-1]["unsigned"].get("transaction_id")
    require(told == "first", f"its sender gets the message with the transaction ID {told}")


@must_hold
def join_right_after_a_leave_holds():
    """A server's only user leaves a restricted room of Synapse's, and joins it again at once.
    In the control it first waits until Synapse has the leave."""
    with set_up():
        a, s = homeserver("A").start(), synapse()
        ada, sam = person(a, "ada"), person(s, "sam")
        space = sam.create()
        ada.join(space, s)
    for attempt in range(3):
        with set_up():
            room = sam.create(preset="private_chat", initial_state=[restricted_to(space)])
            ada.join(room, s)
            sam.await_event(room, ada.say(room))
            ada.leave(room)
            if CONTROL:
                require(within(20, lambda: sam.membership(room, ada) == "leave"), "the leave does not arrive")  # noqa: B023
        reply = patiently(20, lambda: ada.ask("POST", f"join/{escape(room)}", {}, server_name=s.name))  # noqa: B023
        time.sleep(3)
        require(within(20, lambda: sam.membership(room, ada) == "join" and ada.try_to_say(room).status == 200),  # noqa: B023
                f"the join got {reply.status} in attempt {attempt + 1}. After 23 s the membership is {sam.membership(room, ada)}, "
                f"and a message gets {ada.try_to_say(room)}")


@must_hold
def long_russian_message_is_sent():
    """A message of 44,000 bytes is sent with its letters escaped, as matrix-nio does. In the control it is in Latin letters."""
    with set_up():
        ada = person(homeserver("A").start(), "ada")
        room = ada.create()
    reply = ada.try_to_say(room, "z" * 44_000 if CONTROL else "\u0436" * 22_000)
    require(reply.status == 200, f"the message gets {reply}")


@must_hold
def nio_drops_a_topic_that_a_merge_has_removed():
    """A moderator sets a room's first topic during a partition, while the owner demotes it. A user on the moderator's side
    follows with unchanged matrix-nio. In the control the room has had a topic before."""
    with set_up():
        links = Links()
        a = homeserver("A", links=links).start()
        b = homeserver("B", [a], links=links).start()
        ada, mod = person(a, "ada"), person(b, "mod")
        room = ada.create(**{"topic": "old"} if CONTROL else {})
        mod.join(room, a)
        mod.await_event(room, ada.set_level(room, mod, 50))
        client, loop = nio.AsyncClient(f"http://{HONEST}:{b.client_port}"), asyncio.new_event_loop()
        client.user_id, client.access_token = mod.id, mod.token
        links.cut_off(b)
        ada.set_level(room, mod, 0)
        mod.put(room, "m.room.topic", {"topic": "overruled"})
        loop.run_until_complete(client.sync())
        require(client.rooms[room].topic == "overruled", "matrix-nio does not get the topic")
        links.heal()
        require(within(60, lambda: b"overruled" not in mod.ask_in(room, "GET", "state/m.room.topic/").body), "the topic stays")

    def check():
        loop.run_until_complete(client.sync())
        require(client.rooms[room].topic != "overruled", "matrix-nio still has the topic that the server's state has lost")
    eventually(10, check)


@must_hold
def invite_by_synapse_ends_with_a_third_server_s_ban():
    """Synapse invites a user of B, which is not in the room, and A's user bans that user. In the control Synapse's does."""
    with set_up():
        a, b, s = homeserver("A").start(), homeserver("B").start(), synapse()
        ada, bob, sam = person(a, "ada"), person(b, "bob"), person(s, "sam")
        sam.join(room := ada.create(), a)
        sam.await_event(room, ada.set_level(room, sam, 50))
        sam.do(room, "invite", bob)
        time.sleep(15)
    require(bob.sync() and bob.places.get(room) == "invite", "an invite that stands is not shown")
    (sam if CONTROL else ada).do(room, "ban", bob)
    require(within(60, lambda: bob.sync(1000) and bob.places[room] != "invite"), "after 60 s the client still has the invite")


@must_hold
def power_levels_that_synapse_redacts_are_sent_again():
    """Like the next, but the invite comes once Synapse has other power levels, or after five seconds."""
    invite_under_redacted_levels(awaits_new_levels=True)


@stated_limit
def invite_under_redacted_power_levels_splits_no_public_room():
    """Like the next, in a public room."""
    invite_under_redacted_levels(is_down=not CONTROL, preset="public_chat")


@must_hold
def invite_under_redacted_power_levels_during_an_outage_splits_no_room():
    """Like the next, but A is down meanwhile, and so gets the invite before it can send the levels again."""
    invite_under_redacted_levels(is_down=not CONTROL)


@must_hold
def invite_right_after_redacted_power_levels_splits_no_room():
    """In a private room of version 10, a moderator on Synapse redacts the power levels, and then invites a friend, which it may not.
    That races with A's new levels. In the control it redacts a message."""
    invite_under_redacted_levels()


@stated_limit
def power_levels_that_synapse_redacts_split_no_room():
    """The same if no user of A's has as high a level, and the invite comes five seconds later."""
    invite_under_redacted_levels(is_outranked=True)


@must_hold
def power_levels_that_were_redacted_during_a_restart_are_sent_again():
    """A moderator on Synapse redacts the power levels while the admin's server is down, which then gets that from another resident.
    In the control that server is up."""
    with set_up():
        a, b, s = homeserver("A").start(), homeserver("B").start(), synapse()
        ada, bob, sam = person(a, "ada"), person(b, "bob"), person(s, "sam")
        room = ada.create(room_version="10")
        sam.join(room, a), bob.join(room, a)
        sam.await_event(room, levels := ada.set_level(room, sam, 50))
        ada.await_event(room, sam.say(room))
        CONTROL or a.kill()
        bob.await_event(room, sam.redact(room, levels))
        CONTROL or a.start()
    require(within(60, lambda: "invite" in sam.ok_in(room, "GET", "state/m.room.power_levels/")), "Synapse keeps the redacted power levels")


def invite_under_redacted_levels(is_outranked=False, awaits_new_levels=False, is_down=False, preset="private_chat"):
    with set_up():
        a, s = homeserver("A").start(), synapse()
        ada, sam, friend = person(a, "ada"), person(s, "sam"), person(s, "friend")
        room = ada.create(room_version="10", preset=preset, invite=[sam.id], power_level_content_override={"invite": 100})
        sam.join(room, a)
        levels = ada.set_level(room, sam, 50)
        levels, message = ada.set_level(room, ada, 0) if is_outranked else levels, ada.say(room)
        sam.await_event(room, message)
        is_down and a.kill()
        last = sam.redact(room, message) if CONTROL else (sam.redact(room, levels), sam.say(room))[1]
        is_down or ada.await_event(room, last)
        if awaits_new_levels and not CONTROL:
            within(5, lambda: sam.ask_in(room, "GET", "state/m.room.power_levels/", format="event").json["event_id"] != levels)
        time.sleep(5 * is_outranked)
        sam.ask_in(room, "POST", "invite", {"user_id": friend.id})
        friend.ask("POST", f"join/{escape(room)}", {})
        last = sam.say(room)
        is_down and a.start()
        ada.await_event(room, last)

    def check():
        ours, theirs = ada.membership(room, friend), sam.membership(room, friend)
        require(ours == theirs, f"the friend's membership is {ours} here and {theirs} on Synapse")
    eventually(10, check)


run([power_levels_that_synapse_redacts_are_sent_again, invite_right_after_redacted_power_levels_splits_no_room,
     invite_under_redacted_power_levels_during_an_outage_splits_no_room, power_levels_that_were_redacted_during_a_restart_are_sent_again,
     invite_under_redacted_power_levels_splits_no_public_room,
     invite_by_synapse_ends_with_a_third_server_s_ban, power_levels_that_synapse_redacts_split_no_room,
     redacted_acl_shuts_nobody_out, redacted_power_levels_split_no_room, acl_without_allow_can_be_mended,
     declined_invite_ends_for_the_client, alias_outlasts_its_server_s_users, returning_client_learns_of_a_ban,
     room_without_a_name_has_heroes, dead_alias_blocks_no_change, synapse_s_rate_limit_is_a_wait, own_message_is_known_after_a_restart,
     join_right_after_a_leave_holds, long_russian_message_is_sent, nio_drops_a_topic_that_a_merge_has_removed])
