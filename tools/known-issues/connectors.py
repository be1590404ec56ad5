"""What clients are told of invites, of rooms that their server has left, and of messages that were hidden."""
import time

from lib.clients import MEMBER, Person, at_once, await_fed, bodies, homeserver, replicas
from lib.federation import BUSY, Network, escape, in_room, require_alike, start_all
from lib.module import Home, start_homes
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

VISIBILITY, JOIN_RULES = "m.room.history_visibility", "m.room.join_rules"


def join_as_member(person, room, via):
    person.server.ok("the join", in_room(room, "join?stream=false"), {"user": person.id, "via": [via.name], "until": "verified"}, 30)
    await_fed(person.server, room)


@set_up()
def room_and_outsider():
    """Ada's room on A, with the witness W, and a server M that has yet to become a member."""
    home, witness = homeserver("A"), homeserver("W")
    member = homeserver("M", witnesses=[witness])
    start_all([home, witness, member])
    ada = Person(home, "ada")
    room = ada.create(power_level_content_override={"invite": 0})
    witness.settle_in(room, [home])
    return ada, room, member


@set_up()
def two_residents():
    """Ada's room on A, which Bob has joined from B. B has a further user, and so stays in the room."""
    network, servers = Network(), [homeserver("A"), homeserver("B")]
    network.attach(*servers)
    start_all(servers)
    ada, bob = Person(servers[0], "ada"), Person(servers[1], "bob")
    room = ada.create()
    servers[1].settle_in(room, servers[:1])
    return network, ada, bob, room


def await_place(person, room, place):
    require(within(30, lambda: person.sync() and person.places.get(room) == place), f"{person}'s sync lacks the {place}")


def await_membership(person, room, other, membership):
    require(within(30, lambda: person.membership(room, other) == membership), f"{person} does not see the {membership} of {other}")


@must_hold
def invite_outlasts_the_kick_of_its_member():
    """On a member, Max invites Mia, who has been in the room before. Then Max is kicked. In the control Max leaves."""
    with set_up():
        ada, room, member = room_and_outsider()
        max_, mia = Person(member, "max"), Person(member, "mia")
        join_as_member(max_, room, ada.server)
        mia.join(room)
        mia.leave(room)
        max_.sync()
        max_.do(room, "invite", mia)
        await_place(mia, room, "invite")
        await_membership(ada, room, mia, "invite")
        max_.leave(room) if CONTROL else ada.do(room, "kick", max_)
        await_place(max_, room, "leave")

    def check():
        mia.sync()
        first = mia.ok("GET", "sync")["rooms"]["invite"]
        require(mia.places[room] == "invite" and room in first,
                f"Mia's sync says {mia.places[room]}, a first one has {len(first)} invites, and the room says {ada.membership(room, mia)}")
    throughout(5, check)


@must_hold
def former_member_reads_a_readable_room_whole():
    """A member's last user scrolls back before and after it leaves. The room has become `world_readable`, but not in the control."""
    with set_up():
        ada, room, member = room_and_outsider()
        mia = Person(member, "mia")
        ada.say(room, "before the join")
        join_as_member(mia, room, ada.server)
        ada.await_event(room, mia.say(room, "her own"))
        CONTROL or ada.put(room, VISIBILITY, {"history_visibility": "world_readable"})
        mia.await_event(room, ada.say(room, "last"))
        require(len(before := bodies(mia.scroll(room))) == 3, f"while joined, Mia reads {before}")
        mia.leave(room)
        await_membership(ada, room, mia, "leave")
    throughout(5, lambda: require((after := bodies(mia.scroll(room))) == before, f"her pages had {before}, and now end after {after}"))


def require_sync_like_pages(person, room):
    def check():
        rooms = person.sync()
        person.was_limited |= rooms["join"].get(room, {}).get("timeline", {}).get("limited", False)
        synced, paged = bodies(person.timelines[room]), bodies(person.scroll(room))[::-1]
        require(person.was_limited or set(paged) <= set(synced), f"the pages have {paged}, and the syncs, none limited, {synced}")
    person.was_limited = False
    eventually(5, check)


@must_hold
def return_shows_no_message_that_evaded_a_ban():
    """Bob speaks beside his ban. Later he is unbanned and joins again. In the control he stays out."""
    with set_up():
        network, ada, bob, room = two_residents()
        bob.join(room)
        await_membership(ada, room, bob, "join")
        network.cut_off(bob.server)
        ada.do(room, "ban", bob)
        evading = bob.say(room, "evades the ban")
        network.heal()
        require_alike([ada.server, bob.server], room, evading, 60)
        ada.say(room, "merged")
        ada.sync()
        require(bodies(ada.scroll(room)) == ["merged"], "the message is not hidden")
        ada.do(room, "unban", bob)
        require_alike([ada.server, bob.server], room, ada.say(room, "unbanned"), 60)
        if not CONTROL:
            bob.join(room)
            await_membership(ada, room, bob, "join")
    require_sync_like_pages(ada, room)


@must_hold
def message_of_a_lost_join_is_synced_once_it_counts():
    """Bob joins and speaks while Ada closes the room, so his join loses. She invites him, and he joins. In the control he does not."""
    with set_up():
        network, ada, bob, room = two_residents()
        network.cut_off(bob.server)
        ada.put(room, JOIN_RULES, {"join_rule": "invite"})
        bob.join(room)
        said = bob.say(room, "hello all")
        network.heal()
        require_alike([ada.server, bob.server], room, said, 60)
        require_alike([ada.server, bob.server], room, ada.say(room, "merged"), 60)
        ada.sync()
        require(ada.membership(room, bob) is None, "the join has not lost")
        if not CONTROL:
            ada.do(room, "invite", bob)
            bob.join(room)
            await_membership(ada, room, bob, "join")
    require_sync_like_pages(ada, room)


@must_hold
def invite_keeps_its_content():
    """Ada opens a direct chat with a user of another server, and invites it elsewhere with a reason. In the control both are on A."""
    with set_up():
        servers = [homeserver("A"), homeserver("B")]
        start_all(servers)
        ada, bob = Person(servers[0], "ada"), Person(servers[not CONTROL], "bob")
        rooms = [ada.create(preset="trusted_private_chat", is_direct=True, invite=[bob.id]), ada.create()]
        ada.do(rooms[1], "invite", bob, reason="come to the party")
        await_place(bob, rooms[1], "invite")
    invites = bob.ok("GET", "sync")["rooms"]["invite"]
    told = [[it["content"] for it in invites[room]["invite_state"]["events"] if it["state_key"] == bob.id] for room in rooms]
    made = [[ada.ok_in(room, "GET", f"state/{MEMBER}/{bob.id}")] for room in rooms]
    require(told == made, f"the invites are {made}, and Bob is told {told}")


@must_hold
def new_room_s_invite_is_made_or_refused():
    """Ada opens a direct chat while Bob's server restarts. In the control it is up."""
    with set_up():
        servers = [homeserver("A"), homeserver("B")]
        start_all(servers)
        ada, bob = Person(servers[0], "ada"), Person(servers[1], "bob")
        CONTROL or bob.server.kill()
        reply = ada.ask("POST", "createRoom", {"preset": "trusted_private_chat", "is_direct": True, "invite": [bob.id]})
        CONTROL or bob.server.start()
    if reply.status in (502, *BUSY):
        return f"the request gets {reply}"
    room = reply.json["room_id"]
    eventually(30, lambda: require(ada.membership(room, bob) == "invite", f"the request got 200 with {list(reply.json)}, and nobody is invited"))


@must_hold
def confirmed_decline_is_made():
    """Bob declines while the inviter's server has restarted and says 503. In the control it is ready."""
    with set_up():
        home, replica = replicas(2)
        ada, bob = Person(home, "ada"), Person(homeserver("B").start(), "bob")
        room = ada.create(preset="private_chat")
        ada.do(room, "invite", bob)
        await_place(bob, room, "invite")
        if not CONTROL:
            replica.kill()
            home.kill()
            home.launch()
            require(within(30, lambda: home.call("/ready").status == 503), "the inviter's server does not wait")
        reply = bob.ask_in(room, "POST", "leave", {})
        CONTROL or replica.start()
        home.require_ready()
    if reply.status != 200:
        bob.leave(room)
    eventually(30, lambda: require((it := ada.membership(room, bob)) == "leave", f"the decline got {reply}, and the room says {it}"))


@must_hold
def return_to_a_readable_room_is_synced_in_order():
    """Bob's resident leaves, Ada speaks, and Bob returns. The room has become `world_readable` meanwhile, but not in the control."""
    with set_up():
        servers = [homeserver("A"), homeserver("B")]
        start_all(servers)
        ada, bob = Person(servers[0], "ada"), Person(servers[1], "bob")
        room = ada.create()
        bob.join(room, ada.server)
        bob.sync()
        bob.leave(room)
        await_membership(ada, room, bob, "leave")
        await_place(bob, room, "leave")
        time.sleep(3)  # until B is shut out
        ada.say(room, "first")
        CONTROL or ada.put(room, VISIBILITY, {"history_visibility": "world_readable"})
        second = ada.say(room, "second")
        CONTROL or require_alike(servers, room, second, 45)
        bob.join(room, ada.server)

    def has_both():
        timeline = bob.sync()["join"].get(room, {}).get("timeline", {})
        synced = bodies(bob.timelines[room])
        require(synced != ["second", "first"] or timeline["limited"], f"the syncs give {synced}, and the last is not limited")
        return len(synced) == 2
    require(within(40, has_both), f"the syncs give only {bodies(bob.timelines[room])}")


@must_hold
def new_name_reaches_a_room_that_is_joined_meanwhile():
    """Bob joins a room and sets his display name at the same time, five times. In the control he does one after the other."""
    with set_up():
        server = homeserver("A").start()
        ada, bob = Person(server, "ada"), Person(server, "bob")

    def play(name):
        room = ada.create()
        requests = (bob, "POST", f"join/{escape(room)}", {}), (bob, "PUT", f"profile/{escape(bob.id)}/displayname", {"displayname": name})
        replies = [bob.ask(*it[1:]) for it in requests] if CONTROL else at_once(*requests)
        if all(it.status == 200 for it in replies):
            shown = lambda: bob.ok_in(room, "GET", f"state/{MEMBER}/{bob.id}").get("displayname")
            eventually(15, lambda: require(shown() == name, f"the name {name!r} got 200, and the room has {shown()!r}"))
    for number in range(5):
        play(f"Bob {number}")


@must_hold
def kick_is_synced_after_a_knock():
    """Bob is kicked, and knocks by the local API before his client syncs. In the control he does not knock."""
    with set_up():
        server = homeserver("A").start()
        ada, bob = Person(server, "ada"), Person(server, "bob")
        room = ada.create()
        bob.join(room)
        await_place(bob, room, "join")
        ada.put(room, JOIN_RULES, {"join_rule": "knock"})
        ada.do(room, "kick", bob)
        CONTROL or server.ok("a knock", in_room(room, "membership"), {"user_id": bob.id, "membership": "knock"})
    eventually(5, lambda: require(bob.sync() and bob.places[room] != "join", "his client still takes him for joined"))


@must_hold
def synapse_s_rate_limit_on_aliases_is_a_wait():
    """Ada looks up an alias of a Synapse with its default limit, 90 times at once. In the control it has no limit."""
    with set_up():
        home = Home("S") if CONTROL else Home("S", rc_federation={})
        start_homes(home)
        home.admin.create(room_alias_name="lobby")
        ada, path = Person(homeserver("A").start(), "ada"), f"directory/room/{escape(f'#lobby:{home.name}')}"
        ada.ok("GET", path)
    replies = [it.result() for it in [Background(ada.ask, "GET", path) for _ in range(90)]]
    wrong = [it for it in replies if it.status not in (200, *BUSY)]
    require(not wrong, f"{len(wrong)} get {wrong and wrong[0]}")


@must_hold
def module_refuses_a_join_that_no_witness_was_asked_about():
    """A Synapse with the module's defaults joins through its only witness, which holds the room. In the control it joins through A."""
    with set_up():
        ada, room, _ = room_and_outsider()
        witness = homeserver("V").start()
        witness.settle_in(room, [ada.server])
        home, = start_homes(Home("S", module={"mode": "on", "witnesses": [witness.name]}))
    reply = home.admin.try_join(room, ada.server if CONTROL else witness)
    unverified = home.metrics().get('roomstate_joins_total{outcome="unverified"}')
    require(reply.status != 200 or not unverified, "the join goes ahead unverified, although no witness lacks the room")


run(light=[
    invite_outlasts_the_kick_of_its_member,
    former_member_reads_a_readable_room_whole,
    return_shows_no_message_that_evaded_a_ban,
    message_of_a_lost_join_is_synced_once_it_counts,
    invite_keeps_its_content,
    new_room_s_invite_is_made_or_refused,
    confirmed_decline_is_made,
    return_to_a_readable_room_is_synced_in_order,
    new_name_reaches_a_room_that_is_joined_meanwhile,
    kick_is_synced_after_a_knock,
    synapse_s_rate_limit_on_aliases_is_a_wait,
    module_refuses_a_join_that_no_witness_was_asked_about,
])
