"""Where features meet: replicas behind a proxy, members that join again, policy servers, redactions and gaps."""
import time
from urllib.parse import unquote

from lib.clients import Person, bodies, homeserver
from lib.federation import (
    API,
    BUSY,
    HONEST,
    Server,
    escape,
    in_room,
    patiently,
    require_alike,
    start_all,
)
from lib.gaps import (
    Home,
    assumptions,
    await_state,
    content,
    create,
    following,
    has_state,
    request,
    room_with_moderator,
    standing,
    start_together,
    unreachable,
)
from lib.hostile import Hostile, canonical, event_id, new_key
from lib.joins import (
    await_removal,
    entry,
    join_as,
    join_status,
    name_witnesses,
    try_membership,
    try_send,
    user_of,
)
from lib.leads import (
    WORDS,
    TwoBranches,
    balanced_pair,
    name_policy_server,
    shows,
    shows_words,
    three_replicas,
    two_residents,
    with_clients,
)
from lib.members import Front, Links, Room
from lib.replicas import Machine, replicas, until_out
from lib.scenarios import (
    CONTROL,
    FOLDER,
    Background,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    within,
)

LEVELS = "m.room.power_levels"


@must_hold
def member_s_change_back_is_made():
    """A member's user sets the topic X, and in a partition Y. The member is then fed on the other side, and its user sets X again.
    In the control the member stays on its side."""
    room = TwoBranches()
    member, kind = room.member, "m.room.topic"
    with set_up():
        first = member.send(room.id, kind, {"topic": "X"}, state_key="")
        room.split()
        room.await_shown(member, second := member.send(room.id, kind, {"topic": "Y"}, state_key=""))
        time.sleep(2)
        CONTROL or room.change_sides()
    reply = patiently(15, lambda: try_send(member, room.id, {"topic": "X"}, kind, state_key=""))
    if reply.status in BUSY:
        return "the change is refused with a retry hint"
    require(reply.status == 200, f"the change gets {reply}")
    room.merge(second)
    require(within(20, lambda: entry(room.admin, room.id, kind).json["event"]["content"] == {"topic": "X"}),
            f"the last request was for X and got 200, and the topic is Y. It was answered with the first event: {reply.json['event_id'] == first}")


@must_hold
def resident_s_join_after_a_kick_is_made():
    """A resident's user is kicked from a public room, joins again through the kicker's server, and speaks. In the control it waits
    for 5 seconds before the join."""
    _, owner, other, room = two_residents()
    for _ in range(3):
        owner.set_membership(room, other.user, "leave")
        time.sleep(5 * CONTROL)
        join = patiently(30, lambda: join_as(other, room, other.user, [owner], "resident"))
        require(join.status == 200, f"the join gets {join}")
        said = try_send(other, room, {"body": "I am back"})
        is_back = lambda: owner.membership(room, other.user) == "join" and (said.status != 200 or shows(owner, room, said.json["event_id"]))  # noqa: B023
        require(within(30, is_back), f"the join gets 200 `{join.json['stage']}` and a message {said.status}, but 30 s later the room has the user "
                f"as {owner.membership(room, other.user)}, and lacks the message")
        time.sleep(2)


@must_hold
def join_after_a_restart_is_made():
    """While A is down, Synapse kicks its user. After A's start it invites that user, who accepts. In the control that waits
    until A has seen the kick."""
    with set_up():
        start_together(home := Home(), server := Server("A"))
    for _ in range(3):
        with set_up():
            server.settle_in(room := home.create(preset="private_chat", invite=[server.user]), [home])
            server.kill()
            home.tell(room)
            home.do(room, "kick", user_id=server.user)
            server.start()
            require(not CONTROL or within(40, lambda: server.membership(room, server.user) == "leave"), "the kick does not come")
            home.do(room, "invite", user_id=server.user)
        join = patiently(60, lambda: join_as(server, room, server.user, [home], "resident"))
        require(join.status == 200, f"the join gets {join}")
        membership = lambda: home.in_room(home.token, room, "GET", f"state/m.room.member/{server.user}")["membership"]
        require(within(20, lambda: membership() == "join"), f"the join gets 200 `{join.json['stage']}`, and Synapse has the user as {membership()}")  # noqa: B023


@must_hold
def deletion_drops_no_acknowledged_leave():
    """The guide's steps for deleting a room: the user leaves, and the operator deletes it. The last time, the room's other server
    is being restarted. In the control the operator waits until that server has the leave."""
    start_all([owner := Server("A"), other := Server("B")])
    lost = []
    for is_down in (False, False, True):
        with set_up():
            other.settle_in(room := owner.create(), [owner])
            time.sleep(4)
            is_down and owner.kill()
            sent = [other.say(room, "goodbye"), other.set_membership(room, other.user, "leave")]
        delete = lambda: execute(program("roomstate"), "delete-room", room, "--api", f"http://{HONEST}:{other.api_port}")
        deletion = None if CONTROL else Background(delete)
        time.sleep(2)
        is_down and owner.start()
        if not within(25, lambda: owner.membership(room, other.user) == "leave"):
            lost.append(f"{sum(not has_state(owner, room, it) for it in sent)} of 2 with the other server {'down' if is_down else 'up'}")
        (deletion or Background(delete)).result()
    require(not lost, f"the user stays joined, and acknowledged events are on no disk: {lost}")


@must_hold
def backup_of_a_replica_that_is_out_is_refused():
    """C is cut off until the others call it out. They acknowledge a message and a new room. C is then asked for a backup and an
    export. In the control it is not cut off."""
    links, (a, b, c), room, _ = three_replicas()
    with set_up():
        if not CONTROL:
            links.cut_off(c)
            until_out(c, [a, b], 90)
        a.say(room, "in-the-old-room")
        a.say(a.create(), "in-the-new-room")
        time.sleep(8)
    backup, export = c.call(f"{API}/backup"), c.call(in_room(room, "export"))
    lacking = [(name, words) for name, reply, words in (("backup", backup, "in-the-old-room"), ("backup", backup, "in-the-new-room"),
               ("export", export, "in-the-old-room")) if reply.status == 200 and words.encode() not in reply.body]
    require(not lacking, f"these get 200, and lack what was acknowledged before: {lacking}")


@must_hold
def backup_through_the_balancer_is_whole():
    """The guide's backup command, on the guide's two servers behind HAProxy. In the control only server 0 has messages."""
    front, rooms = balanced_pair()
    said = [f"said-on-server-{number}" for number in range(1 if CONTROL else 2)]
    with set_up():
        for room, words in zip(rooms, said):
            front.say(room, words)
    backup, listed = front.call(f"{API}/backup"), front.call(f"{API}/users/{escape(front.user)}/rooms")
    lacking = [it for it in said if backup.status == 200 and it.encode() not in backup.body]
    unlisted = [room for room, _ in zip(rooms, said) if listed.status == 200 and room.encode() not in listed.body]
    require(not lacking and not unlisted, f"the backup gets {backup.status} and lacks {lacking}. The user's rooms get {listed.status} and lack {len(unlisted)}")


@must_hold
def replica_that_was_out_catches_up_before_it_answers():
    """C is paused until the others call it out. They acknowledge a ban, a redaction and a new room. C is resumed and asked, and its
    links come back a second later. In the control it is asked after 15 seconds."""
    links, (a, b, c), room, guest = three_replicas()
    with set_up():
        require_alike([a, b, c], room, secret := a.say(room, WORDS))
        c.pause()
        links.cut_off(c)
        until_out(c, [a, b], 90)
        ban, _, new = a.set_membership(room, guest, "ban"), a.send(room, "m.room.redaction", {"redacts": secret}), a.create()
        c.resume()
        time.sleep(1)
        links.heal()
        time.sleep(15 * CONTROL)
    member = entry(c, room, "m.room.member", guest)
    wrong = {"the banned user is joined": member.status == 200 and member.json["entry"] != ban, "the ban gets 404": c.event(room, ban).status == 404,
             "the new room gets 404": c.state(new).status == 404, "the redacted words are given": WORDS.encode() in c.event(room, secret).body}
    require(not any(wrong.values()), f"/ready is {c.call('/ready').status}, and {[what for what, is_so in wrong.items() if is_so]}")


@must_hold
def banned_server_ends_no_loss_after_a_deletion():
    """After its backup, A deletes a room, joins it again through Y, and bans X's user. A is restored, with its `age_notes` intact,
    while Y is down. X has not heard of its ban. In the control the room is not deleted."""
    with set_up():
        start_all([server := Machine("A"), banned := Server("X"), other := Server("Y")])
        room = server.create()
        for turns_left in reversed(range(4)):
            banned.settle_in(room, [server])
            time.sleep(3)
            turns_left and require_alike([server], room, banned.set_membership(room, banned.user, "leave"))
            time.sleep(1)
        backup = server.backup()
        other.settle_in(room, [server])
        time.sleep(3)
        if not CONTROL:
            require(server.delete_room(room).status == 200, "the room is not deleted")
            server.settle_in(room, [other])
        time.sleep(4)
        banned.kill()
        require_alike([server, other], room, ban := server.set_membership(room, banned.user, "ban"))
        other.kill()
        server.restore(backup)
        banned.start()
        server.launch()
    if within(25, lambda: server.state(room).status == 200):
        require(server.membership(room, banned.user) == "ban", f"the wait has ended, the banned user is joined, and the ban gets {server.event(room, ban)}")


@must_hold
def member_obeys_its_own_user_s_redaction():
    """A member's further user redacts its own message, while a cut-off server kicks that user. It is a race, so four users try.
    In the control nobody is kicked."""
    member = (room := Room()).let_in()
    for number in range(4):
        with set_up():
            require(join_as(member, room.id, user := user_of(member, f"user{number}"), room.others).status == 200, "the user does not get in")
            room.await_shown(member, secret := member.say(room.id, WORDS, sender=user))
            room.settle()
            room.await_calm(member)
            room.links.cut_off(room.admin)
            room.links.separate([member], room.others)
            time.sleep(0.4)
            kick = room.admin.say(room.id) if CONTROL else room.admin.set_membership(room.id, user, "leave")
            member.send(room.id, "m.room.redaction", {"redacts": secret}, sender=user)
            room.links.cut_off()
            require_alike(room.residents, room.id, kick)
            room.links.heal()
            room.await_shown(member, room.admin.say(room.id))
            room.await_calm(member)
        require(within(20, lambda: not shows_words(member, room.id)), "the redaction got 200, and its own server shows the words. "
                f"{sum(not shows_words(it, room.id) for it in room.residents)} of 4 residents have erased them")


def require_ban_to_arrive(home, server, troubled, other):
    with set_up():
        time.sleep(3)
        home.tell(troubled)
        time.sleep(1)
        home.do(other, "ban", user_id=server.user)
    require(within(70, lambda: server.membership(other, server.user) == "ban"),
            f"70 s after its ban in another room the server has not got it, and a message there gets {try_send(server, other, {}).status}")


@must_hold
def suspended_member_holds_up_no_other_room():
    """A server is a member of one room with Synapse, and a resident of another. It is restarted without witnesses. Synapse's user speaks
    in the first room, and bans ours from the second. In the control the witnesses stay."""
    room = Room()
    with set_up():
        member, home = room.let_in(), Home().start()
        home.join(room.id, room.admin)
        member.settle_in(other := home.create(), [home])
        member.kill()
        CONTROL or name_witnesses(member, [])
        member.start()
    require_ban_to_arrive(home, member, room.id, other)


@must_hold
def room_that_a_replica_has_deleted_holds_up_no_other():
    """Two replicas share two rooms with Synapse, and the first is deleted on B alone. Synapse's user speaks in that room, and bans A's
    from the second. In the control nothing is deleted."""
    with set_up():
        home, (server, replica) = Home(), replicas("AB")
        start_together(home, server, replica)
        for room in (rooms := [home.create(), home.create()]):
            server.settle_in(room, [home])
            server.say(room)
        time.sleep(3)
        require(CONTROL or replica.delete_room(rooms[0]).status == 200, "the room is not deleted")
    require_ban_to_arrive(home, server, *rooms)


@must_hold
def lost_room_holds_up_no_other():
    """A is restored from a backup that lacks its newest room, and is ready. Synapse's user speaks in that room, and bans A's from
    another. In the control the backup has both rooms."""
    with set_up():
        start_together(home := Home(), server := Machine("A"), resident := Server("B"))
        backups, rooms = [], [home.create(), home.create()]
        for room in rooms:
            server.settle_in(room, [home])
            resident.settle_in(room, [server])
            time.sleep(4)
            backups.append(server.backup())
        server.restore(backups[CONTROL])
        server.start()
        resident.kill()
    require_ban_to_arrive(home, server, *reversed(rooms))


@must_hold
def via_does_not_get_round_the_policy_server():
    """The policy server refuses a display name. The user asks again with `via`. In the control it asks again without."""
    with set_up():
        start_all([owner := Server("A"), other := Server("B")])
        other.settle_in(room := owner.create(), [owner])
        name_policy_server(owner, other, room)
    rename = lambda name, **more: try_membership(other, room, other.user, "join", displayname=name, reason=name, **more)
    with set_up():
        require(rename("spam").status == 400, "the policy server's refusal is not passed on")
    replies = {str(it): rename(f"spam {it}", **({} if CONTROL else {"via": [it.name]})).status for it in (other, owner)}
    time.sleep(2)
    require(200 not in replies.values() and b"spam " not in entry(owner, room, "m.room.member", other.user).body,
            f"via these servers the refused membership gets {replies}, and it is in the room's state")


@must_hold
def overtaken_event_is_not_sent_unsigned():
    """The power levels change twice while the policy server signs a message. In the control they change once."""
    def change_levels(event):
        if event["type"] == "m.room.message" and changes:
            await_state(other, room, owner.send(room, LEVELS, {"invite": changes.pop()}, state_key=""))

    with set_up():
        start_all([owner := Server("A"), other := Server("B")])
        other.settle_in(room := owner.create(), [owner])
        changes, name_policy_server(owner, other, room).before_signing = [1] if CONTROL else [1, 2], change_levels
    event = other.ok("the event", in_room(room, f"events/{escape(other.say(room))}"))
    require(b"ed25519:policy_server" in event.body, "the message got 200, and was sent without the policy server's signature")


@must_hold
def renewal_outlasts_newer_power_levels():
    """While A's replica is down, a moderator with 200 bans is demoted, and then another level is changed. Both get 429. The replica comes
    back, and the second request is repeated. In the control the second request equals the first."""
    with set_up():
        start_all(group := replicas("AB"))
        (server, replica), banned = group, [f"@user{number}:elsewhere.invalid" for number in range(200)]
        server.set_membership(room := server.create(), moderator := user_of(server, "moderator"), "join")
        server.send(room, LEVELS, {"users": {moderator: 50}}, state_key="")
        for user in banned:
            server.set_membership(room, user, "ban", sender=moderator)
        replica.kill()
        for levels in ({"users": {}}, {"users": {}} | ({} if CONTROL else {"invite": 10})):
            try_send(server, room, levels, LEVELS, state_key="")
        time.sleep(5)
        replica.start()
        answer = server.ok("the levels", in_room(room, "send"), {"sender": server.user, "type": LEVELS, "state_key": "", "content": levels}, 30).json
    left = lambda: sum(entry(server, room, "m.room.member", it).json["event"]["sender"] == moderator for it in banned)
    require(within(45, lambda: time.sleep(1) or not left()), f"{left()} of the demoted moderator's 200 bans are not sent again. The answer has renewed: {answer.get('renewed')}")


@must_hold
def returning_resident_omits_no_message():
    """B's user leaves. Five messages are sent, and the room becomes `world_readable`, so that B follows it again. The user joins again,
    and scrolls back. In the control the room stays `shared`."""
    with set_up():
        start_all([a := homeserver("A"), b := homeserver("B")])
        alice, bob = Person(a, "alice"), Person(b, "bob")
        bob.join(room := alice.create(), a)
        bob.await_event(room, alice.say(room, "first"))
        bob.leave(room)
        time.sleep(3)
        for text in (said := [f"message {number}" for number in range(5)]):
            alice.say(room, text)
        if not CONTROL:
            opening = alice.put(room, "m.room.history_visibility", {"history_visibility": "world_readable"})
            within(45, lambda: has_state(b, room, opening))
        bob.join(room, a)
        bob.await_event(room, alice.say(room, "last"))
    pages = bodies(bob.scroll(room))[::-1]
    require(pages == ["first", *said, "last"], f"the pages get 200, go back to the room's start, and have only {pages}")


@must_hold
def synapse_is_greeted_again():
    """Synapse gives up on two residents that are down. It is out of reach for their first 12 seconds, and then its user speaks.
    In the control it is in reach. Settings make it give up after seconds in place of minutes."""
    with set_up():
        home, a, b = Home(federation={"max_long_retries": 1, "max_long_retry_delay": "1s"}), Server("A"), Server("B")
        start_together(home, a, b)
        home.join(room := create(a), a)
        b.settle_in(room, [a])
        await_state(b, room, home.tell(room))
        time.sleep(4)
        a.kill(), b.kill()
        home.tell(room)
        time.sleep(6)
        CONTROL or unreachable(home)
        start_together(a, b)
        time.sleep(12)
        unreachable()
        said = home.tell(room)
    require(within(125, lambda: has_state(a, room, said)), f"125 s after the last fault A lacks Synapse's messages. {standing(a, room)}")


@must_hold
def server_that_was_down_obeys_a_redacted_redaction():
    """In a room of version 10, a message is redacted while B is down, and so is that redaction. In the control B is up."""
    with set_up():
        start_all([a := Server("A"), b := Server("B")])
        b.settle_in(room := create(a, "10"), [a])
        await_state(b, room, secret := a.say(room, WORDS))
        CONTROL or b.kill()
        first = a.send(room, "m.room.redaction", {"redacts": secret, "reason": "rude"})
        CONTROL and await_state(b, room, first)
        second = a.send(room, "m.room.redaction", {"redacts": first})
        CONTROL or b.start()
        await_state(b, room, second)
    require(within(40, lambda: not content(b, room, secret)), f"after 40 s B still gives the redacted words. {standing(b, room)}")


@must_hold
def creator_can_accept_an_invite():
    """A room's creator leaves, is invited back, and accepts as the manual says. In the control another user does."""
    with set_up():
        start_all([a := Server("A"), b := Server("B")])
        a.set_membership(room := a.create("invite"), b.user, "invite")
        b.settle_in(room, [a])
        leaving, staying = (b, a) if CONTROL else (a, b)
        require_alike([staying], room, leaving.set_membership(room, leaving.user, "leave"))
        time.sleep(3)
        staying.set_membership(room, leaving.user, "invite")
        time.sleep(2)
    reply = patiently(30, lambda: join_as(leaving, room, leaving.user, [staying]))
    require(reply.status == 200, f"accepting the invite gets {reply}")


@must_hold
def decline_reaches_a_server_that_has_stayed():
    """C has left a room. B's user invites C's and leaves too, while A stays. C's user declines. In the control B stays."""
    with set_up():
        start_all([a := Server("A"), b := Server("B"), c := Server("C")])
        b.settle_in(room := a.create(), [a])
        c.settle_in(room, [a])
        require_alike([a, b], room, c.set_membership(room, c.user, "leave"))
        time.sleep(3)
        b.set_membership(room, c.user, "invite")
        CONTROL or require_alike([a], room, b.set_membership(room, b.user, "leave"))
        time.sleep(3)
    reply = patiently(30, lambda: try_membership(c, room, c.user, "leave"))
    require(within(10, lambda: a.membership(room, c.user) == "leave"), f"the decline gets {reply}, and the user stays invited")


@must_hold
def client_s_declined_invite_stays_declined():
    """A client declines an invite whose inviter has left. Another user of its server then joins. In the control the inviter stays."""
    with set_up():
        start_all(servers := [homeserver(label) for label in "ABC"])
        owner, inviter, guest, friend = (Person(*it) for it in zip([*servers, servers[2]], ("owner", "inviter", "guest", "friend")))
        inviter.join(room := owner.create(power_level_content_override={"invite": 0}), servers[0])
        inviter.await_event(room, owner.say(room))
        inviter.do(room, "invite", guest)
        CONTROL or inviter.leave(room)
        time.sleep(4)
    if guest.ask_in(room, "POST", "leave", {}).status != 200:
        return "the decline says that it has failed"
    with set_up():
        friend.join(room, servers[0])
        friend.await_event(room, owner.say(room))
        time.sleep(5)
    require(room not in guest.sync()["invite"], f"the decline got 200, and the invite is back in /sync. The room has: {owner.membership(room, guest)}")


@must_hold
def member_with_many_witnesses_is_fed():
    """A member names 19 witnesses, of which the three that sort last are in the room. In the control it names 13."""
    room = Room()
    absent = [f"--witness=127.0.0.{number}:9" for number in range(100, 110 if CONTROL else 116)]
    (member := room.newcomer(["--threshold=2", *absent])).launch()
    if not member.gets_ready(30) and member.process.poll() == 2:
        return "the settings are refused"
    with set_up():
        require((join := member.join(room.id, room.others)).reached("verified"), f"the join: {join}")
    require(within(60, lambda: room.is_calm(member) or join_status(member, room.id).get("stage") == "resident"),
            f"60 s after a verified join it has had no feed: {room.standing(member).get('warnings')}")


@must_hold
def event_before_its_create_event_is_judged_by_the_notaries():
    """A server has had another key under the same ID, and B knows only the new one. A room with notaries, in which that server had
    spoken, is posted to B with its create event last. In the control that comes first."""
    with set_up():
        start_all([a := Server("A"), b := Server("B")])
        join, auth = (other := Hostile()).become_member(a, room := a.create())
        other.push(a, [message := other.message(room, [join], auth)])
        await_state(a, room, event_id(message))
        other.key = other.shown = new_key()
        other.become_member(b, b.create())
        lines = a.export(room).splitlines()
    refused = [it["error"] for line in lines[::1 if CONTROL else -1] for it in b.ok("posting", f"{API}/events", line).json["refused"]]
    require(not refused and within(30, lambda: has_state(b, room, event_id(message))), f"{len(refused)} good events are refused: {refused[:1]}")


@must_hold
def third_replica_denies_no_parked_event():
    """An event whose key is missing is acknowledged by one of three replicas. In the control it lacks a parent instead."""
    with set_up():
        start_all(group := replicas("ABC"))
        join, auth = (other := Hostile()).become_member(group[0], room := group[0].create())
        time.sleep(5)
        if CONTROL:
            join = event_id(other.message(room, [join], auth))
        else:
            other.key_id, other.shown = "ed25519:unknown", None
        event, = group[0].post([canonical(other.message(room, [join], auth))])
    answers = lambda: {str(it): it.state(room, event).status for it in group}
    require(within(125, lambda: 404 not in answers().values()), f"after 125 s without any fault, the replicas answer {answers()}")


@must_hold
def auto_join_goes_on_after_its_first_room_is_deleted():
    """A room of `auto_join` is upgraded, and the operator deletes the old room. After a restart it is upgraded again. In the control
    the old room stays."""
    def upgrade(room):
        home.send(room, "m.room.tombstone", {"replacement_room": (new := home.create()), "body": "upgraded"}, "")
        return new

    with set_up():
        home, server = Home().start(), Server("A")
        server.flags.append(f"--set=auto_join={(first := home.create())}?via={home.name}")
        await_state(server.start(), first, home.tell(first))
        second = upgrade(first)
        require(within(30, lambda: server.state(second).status == 200), "the first upgrade is not followed")
        require(CONTROL or request(server, "DELETE", f"{API}/rooms/{escape(first)}").status == 200, "the room is not deleted")
        server.kill()
        server.start()
        third = upgrade(second)
    require(within(45, lambda: server.state(third).status == 200), "after 45 s the second upgrade is not followed")


@must_hold
def member_s_sync_gives_quickly_redacted_messages():
    """Three residents' users send messages for 20 seconds, and redact each at once. A member's client syncs. In the control nothing is redacted."""
    def talk(server):
        while time.monotonic() < end:
            sent.append(event := server.say(room.id))
            CONTROL or server.send(room.id, "m.room.redaction", {"redacts": event})
            time.sleep(0.03)

    room = Room()
    with set_up():
        (person := Person(room.let_in(with_clients(room.newcomer())), "person")).join(room.id)
        person.await_event(room.id, room.admin.say(room.id))
        person.filter, sent, end = {"room": {"timeline": {"limit": 100}}}, [], time.monotonic() + 20
        person.sync()
    talkers = [Background(talk, it) for it in room.witnesses]
    while time.monotonic() < end + 15:
        since = person.since
        if (timeline := person.sync(500)["join"].get(room.id, {}).get("timeline", {})).get("limited"):
            person.timelines[room.id] += person.scroll(room.id, timeline["prev_batch"], since)
    [it.result() for it in talkers]
    lacking = set(sent) - {it["event_id"] for it in person.timelines[room.id]}
    require(not lacking, f"{len(lacking)} of {len(sent)} messages are in no sync, and in no page behind `limited`")


@must_hold
def short_outage_is_no_gap():
    """A follows Synapse, and comes back to 500 new messages. A page of history takes half a second. Just after A's first question,
    Synapse's proxy answers 502 for 9.4 seconds. Nothing is purged. In the control there is no outage."""
    def meddle(endpoint, _, forward):
        if endpoint == room:
            time.sleep(0.5)
        if unquote(endpoint) == server.user:
            asked.append(time.monotonic())
        return (502, b"Bad Gateway") if asked and 0.3 < time.monotonic() - asked[0] < 9.7 and not CONTROL else forward()

    with set_up():
        (links := Links()).attach(server := following("A", home := Home(), patience=10))
        (front := Front(links, server, home)).meddle = lambda _, __, forward: forward()
        start_together(home, server)
        server.settle_in(room := home.create(), [home])
    for _ in range(2):
        with set_up():
            server.kill()
            *_, last = (home.tell(room) for _ in range(500))
            asked, front.meddle = [], meddle
            server.launch()
            await_state(server, room, last, 60)
        require(within(30, lambda: server.state(room, last).status == 200),  # noqa: B023
                f"A has made {len(assumptions(server, room))} assumption, and the state at the newest event gets {server.state(room, last).status}")


@must_hold
def refused_transaction_is_made_smaller():
    """A Matrix server is down while A's user sends 30 messages of 40 KB. Its proxy answers 413 to more than 1 MiB, as nginx does by
    default. In the control there are 20."""
    def answer(path, body):
        if "/send/" in path and is_up and len(body) <= 1 << 20:
            got.append(body)
            return {"pdus": {"$taken": {}}}

    with set_up():
        room, _ = room_with_moderator(server := Server("A").start(), other := Hostile())
        got, is_up, other.answer = [], True, answer
        server.say(room, "the-first-words")
        require(within(20, lambda: b"the-first-words" in b"".join(got)), "nothing is sent")
        is_up, other.stock_reply = False, (502, {}, b"Bad Gateway")
        for text in ["x" * 40_000] * (20 if CONTROL else 30) + ["the-last-words"]:
            server.say(room, text)
        is_up, other.stock_reply = True, (413, {}, b"Request Entity Too Large")
    require(within(90, lambda: b"the-last-words" in b"".join(got)), "90 s after its return that server has got none of the events")


@must_hold
def member_withdraws_a_banned_user_s_join():
    """A member's first user is banned, while a second stays. In the control there is no second."""
    room = Room()
    with set_up():
        member = room.let_in()
        require(CONTROL or join_as(member, room.id, user_of(member, "second"), room.others).status == 200, "the second user does not get in")
        time.sleep(5)
        room.await_shown(member, room.admin.set_membership(room.id, member.user, "ban"))
    status = lambda: {key: join_status(member, room.id).get(key) for key in ("stage", "withdrawn", "error", "refused_by")}
    require(within(40, lambda: status()["withdrawn"]), f"40 s after its user's ban, the join has {status()}")


@must_hold
def member_denies_an_event_that_nobody_has():
    """A client asks a member for an event ID that does not exist. In the control it asks for one that does."""
    room = Room()
    with set_up():
        (person := Person(room.let_in(with_clients(room.newcomer())), "person")).join(room.id)
        person.await_event(room.id, said := room.admin.say(room.id))
    reply = patiently(40, lambda: person.ask_in(room.id, "GET", f"event/{escape(said if CONTROL else '$' + 'A' * 43)}"))
    require(reply.status not in BUSY, f"after 40 s without any fault it still gets {reply}")


@must_hold
def verify_names_emptied_signatures():
    """The signatures of the event in a saved `entry` answer are emptied. In the control they are replaced by false ones."""
    with set_up():
        at = (server := Server("A").start()).say(room := server.create())
        answer = server.ok("an entry", in_room(room, f"entry?type=m.room.join_rules&state_key=&at={escape(at)}")).json
        answer["event"]["signatures"] = {"false.invalid": {"ed25519:a": "AAAA"}} if CONTROL else {}
        for name, it in ("answer", answer), ("seals", answer["checkpoint"]), ("keys", server.ok("the keys", f"{API}/keys").json):
            (FOLDER / name).write_bytes(canonical(it))
    done = execute(program("roomstate"), "verify", "answer", "--keys", "keys", "--at", at, "--checkpoint", "seals", cwd=FOLDER)
    require(done.returncode or "event.signatures" in done.stdout, "it passes, and does not name `event.signatures` as unchecked")


@must_hold
def reset_among_many_heads_is_listed():
    """A message on an old parent lifts the ban of a demoted moderator, while the room has 80 further forward extremities. In the control it has 4."""
    with set_up():
        join, _ = (other := Hostile()).become_member(server := Server("A").start(), room := server.create())
        server.set_membership(room, moderator := user_of(server, "moderator"), "join")
        old = server.send(room, LEVELS, {"users": {moderator: 50}}, state_key="")
        server.set_membership(room, spammer := "@spammer:elsewhere.invalid", "ban", sender=moderator)
        new = server.send(room, LEVELS, {"users": {}}, state_key="", renew_bans=False)
        events = [other.event(room, "m.room.message", {"body": str(it)}, [new], [new, join], depth=50) for it in range(4 if CONTROL else 80)]
        events.insert(len(events) // 2, other.message(room, [old], [old, join]))
        server.post(map(canonical, events))
        require(within(10, lambda: server.membership(room, spammer) is None), "the ban is not lifted")
    require(within(40, lambda: server.ok("the resets", in_room(room, "resets")).json["total"]), "the current state has lost the ban for 40 s, and `resets` says total: 0")


@must_hold
def slow_clock_deletes_no_restored_room():
    """A room is deleted on two replicas. A is restored from before that, with a clock that is two minutes behind. It gives B up, and
    acknowledges a message. B comes back. In the control the clock is right."""
    with set_up():
        start_all(group := replicas("AB"))
        (server, replica), room = group, group[0].create()
        backup = server.backup()
        require(all(it.delete_room(room).status == 200 for it in group), "the room is not deleted")
        replica.kill()
        server.restore(backup)
        server.set(copies=0)
        server.launch_with_clock("+0" if CONTROL else "-2m")
        require(within(20, server.losses), "no loss is named")
        server.accept_loss()
        server.require_ready()
        said = server.say(room)
        replica.start()
    time.sleep(10)
    require(within(10, lambda: server.event(room, said).status == 200), f"the acknowledged message gets {server.event(room, said)}")


@must_hold
def invite_ends_on_a_member_that_has_left():
    """A member's user invites another user of that server, and leaves. The room's owner takes the invite back. In the control the inviter stays."""
    room = Room()
    with set_up():
        guest = Person(member := room.let_in(with_clients(room.newcomer())), "guest")
        room.await_shown(member, room.set_levels(invite=0))
        room.await_shown(member, member.set_membership(room.id, guest.id, "invite"))
        require(within(10, lambda: room.id in guest.sync()["invite"]), "the invite does not come")
        if not CONTROL:
            member.set_membership(room.id, member.user, "leave")
            await_removal(room, member)
        room.admin.set_membership(room.id, guest.id, "leave")
    require(within(90, lambda: guest.sync(1000) and guest.places[room.id] != "invite"), "after 90 s the client still has the invite")


@must_hold
def export_of_a_replica_that_was_just_cut_off_is_whole():
    """C is cut off, but not yet for so long that it may be out. The others acknowledge a message. C's export must have it, or be
    refused. In the control it is not cut off."""
    links, group = Links(), replicas("ABC", limits__replica_silence_ms=600_000)
    links.attach(*group)
    a, _, c = group
    with set_up():
        start_all(group)
        require_alike(group, room := a.create())
        if not CONTROL:
            links.cut_off(c)
        a.say(room, "acknowledged words", patience=30)
    is_right = within(10, lambda: (export := c.call(in_room(room, "export"))).status == 503 or b"acknowledged words" in export.body)
    require(is_right, "the export gets 200, and lacks an acknowledged message")


run([export_of_a_replica_that_was_just_cut_off_is_whole,
     member_s_change_back_is_made, resident_s_join_after_a_kick_is_made, join_after_a_restart_is_made, deletion_drops_no_acknowledged_leave,
     backup_of_a_replica_that_is_out_is_refused, backup_through_the_balancer_is_whole, replica_that_was_out_catches_up_before_it_answers,
     banned_server_ends_no_loss_after_a_deletion, member_obeys_its_own_user_s_redaction, suspended_member_holds_up_no_other_room,
     room_that_a_replica_has_deleted_holds_up_no_other, via_does_not_get_round_the_policy_server, overtaken_event_is_not_sent_unsigned,
     renewal_outlasts_newer_power_levels, returning_resident_omits_no_message, synapse_is_greeted_again,
     server_that_was_down_obeys_a_redacted_redaction, creator_can_accept_an_invite, decline_reaches_a_server_that_has_stayed,
     client_s_declined_invite_stays_declined, member_with_many_witnesses_is_fed,
     event_before_its_create_event_is_judged_by_the_notaries, third_replica_denies_no_parked_event,
     auto_join_goes_on_after_its_first_room_is_deleted, member_s_sync_gives_quickly_redacted_messages, lost_room_holds_up_no_other,
     short_outage_is_no_gap, refused_transaction_is_made_smaller, member_withdraws_a_banned_user_s_join, member_denies_an_event_that_nobody_has,
     verify_names_emptied_signatures, reset_among_many_heads_is_listed, slow_clock_deletes_no_restored_room,
     invite_ends_on_a_member_that_has_left], seconds=240)
