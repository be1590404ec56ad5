"""Rooms that are shared with a real Synapse, and gaps in their history."""
import time
from urllib.parse import unquote

from lib.federation import ACCOMPLICE, API, BUSY, Server, escape, in_room, patiently
from lib.gaps import (
    Home,
    assume,
    assumptions,
    await_event,
    await_state,
    content,
    create,
    cross_by_hand,
    entries,
    following,
    has_state,
    make_gap,
    new_signing_key,
    pause,
    request,
    resume,
    room_with_moderator,
    scrollback,
    shared_room,
    standing,
    start_together,
    unreachable,
    withdraw,
)
from lib.hostile import MATRIX, Hostile, canonical, event_id
from lib.members import Room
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

TOPIC = "m.room.topic", ""


def require_topic_everywhere(home, server, room, topic):
    def check():
        is_kept, is_there = entries(server, room).get(TOPIC) == topic, home.entries(room).get(TOPIC) == topic
        require(is_kept and is_there, f"the acknowledged topic is in A's state: {is_kept}, in Synapse's: {is_there}. {standing(server, room)}")
    eventually(45, check)


def try_topic(server, room):
    """Returns the event, or nothing if the server asks for a retry."""
    reply = server.call(in_room(room, "send"), {"sender": server.user, "type": TOPIC[0], "state_key": "", "content": {"topic": "new"}})
    require(reply.status in (200, *BUSY), f"a topic gets {reply}")
    return reply.status == 200 and reply.json["event_id"]


@must_hold
def event_sent_before_a_crossing_is_kept():
    """A comes back to a gap, and its user sets the topic before the gap is crossed. In the control it does so afterwards."""
    with set_up():
        home, server, room = shared_room(patience=10)
        await_state(server, room, home.tell(room))
        kept = make_gap(home, room, [server])
        CONTROL and await_state(server, room, kept)
        if not (topic := try_topic(server, room)):
            return "the topic is refused with a retry hint"
        await_state(server, room, kept)
        await_event(home, server.say(room))
    require_topic_everywhere(home, server, room, topic)


@must_hold
def gap_hides_no_earlier_messages():
    """Four users speak. Within a later gap they leave, or are kicked, banned or muted. In the control that happens after the gap."""
    def remove():
        home.do(room, "leave", tokens["left"])
        home.do(room, "kick", user_id=f"@kicked:{home.name}")
        home.do(room, "ban", user_id=f"@banned:{home.name}")
        home.send(room, "m.room.power_levels", {"users": {server.user: 90, f"@muted:{home.name}": -1}}, "")

    def not_shown():
        shown = {it["event_id"] for it in scrollback(server, room)}
        return [name for name, event in said.items() if event not in shown]

    with set_up():
        home, server, room = shared_room(patience=2)
        tokens, said = {name: home.register(name) for name in ("left", "kicked", "banned", "muted")}, {}
        for name, token in tokens.items():
            home.join(room, home, token)
            said[name] = home.tell(room, name, token)
        require(within(20, lambda: not not_shown()), "the messages are not shown to begin with")
        await_state(server, room, make_gap(home, room, [server], lambda: CONTROL or remove()))
        CONTROL and remove()
        await_state(server, room, home.tell(room))
    require(within(10, lambda: not not_shown()), f"`messages` no longer has what these users had said before the gap: {not_shown()}")


@must_hold
def backlog_reaches_synapse():
    """While Synapse is down, A's user sends 300 messages and redacts an older one. In the control there are 30."""
    require_backlog_to_arrive()


@must_hold
def backlog_reaches_a_synapse_with_its_default_limits():
    """The same, while Synapse slows down and refuses a server that asks too often."""
    require_backlog_to_arrive(rc_federation={})


@must_hold
def event_sent_in_a_partition_outlasts_the_crossing():
    """While A and its source are cut apart, Synapse purges history and A's user sets the topic. Nobody speaks on A afterwards.
    In the control nothing is purged."""
    with set_up():
        home, server, room = shared_room(patience=2)
        await_state(server, room, home.tell(room))
        unreachable(home, server)
        CONTROL or make_gap(home, room, [])
        require(topic := try_topic(server, room), "the topic is refused")
        unreachable()
        await_state(server, room, home.tell(room))
    require_topic_everywhere(home, server, room, topic)


@must_hold
def synapse_gets_everything_across_outages_purges_and_withdrawals():
    """A's user sets one entry after another while Synapse is killed, is cut off and purges, and assumptions are withdrawn. Both states
    must end with every acknowledged entry. In the control there are no faults."""
    def keep_writing():
        while not is_over:
            event = {"sender": server.user, "type": "org.example.entry", "state_key": str(time.monotonic_ns()), "content": {}}
            if (reply := server.call(in_room(room, "send"), event)).status == 200:
                acknowledged.add(reply.json["event_id"])
            time.sleep(0.1)

    def crash():
        home.kill()
        time.sleep(3)
        home.start()

    def purge():
        unreachable(home, server)
        make_gap(home, room, [])
        unreachable()
        await_state(server, room, home.tell(room))

    def withdraw_newest():
        withdraw(server, room, max(assumptions(server, room), key=lambda it: it["made_at_ms"])["event_id"])
        await_state(server, room, home.tell(room))

    with set_up():
        home, server, room = shared_room(patience=2)
        acknowledged, is_over = set(), False
        writer = Background(keep_writing)
        for fault in [crash, purge, withdraw_newest, purge, crash, withdraw_newest]:
            time.sleep(4)
            CONTROL or fault()
        is_over = True
        writer.result()

    def check():
        home.tell(room)
        time.sleep(2)
        ours, theirs = entries(server, room), home.entries(room)
        lacking = [len(acknowledged - set(it.values())) for it in (ours, theirs)]
        require(ours == theirs and not any(lacking), f"of {len(acknowledged)} entries A and Synapse lack {lacking}. {standing(server, room)}")
    eventually(100, check)


def follow_into_forged_state(name_of=lambda _: Hostile().user):
    def answer(path, _):
        if "/make_leave/" in path:
            return {"room_version": "12", "event": {"prev_events": [event_id(tip)]}}
        if "/state_ids/" in path:
            return {"pdu_ids": [*state.values()], "auth_chain_ids": []}
        if unquote(path).endswith(f"/event/{event_id(forged)}"):
            return {"pdus": [forged]}
        return "/send/" in path and {"pdus": {"$taken": {}}}

    with set_up():
        server = following("A", source := Hostile()).start()
        room, auth = room_with_moderator(server, source)
        precious = server.say(room, "precious")
        demoted = [server.send(room, "m.room.power_levels", {"users": {}}, state_key=""), auth[1]]
        lost, state = [event_id(source.message(room, demoted[:1], demoted))], entries(server, room)
        forged = source.event(room, "m.room.power_levels", {"users": {source.user: 50}}, lost, [demoted[0], state["m.room.member", server.user]],
                              state_key="", depth=20, sender=name_of(server))
        state |= {} if CONTROL else {("m.room.power_levels", ""): event_id(forged)}
        tip, source.answer = source.event(room, "m.room.message", {}, lost, demoted, depth=21), answer
        source.push(server, [tip])
        await_state(server, room, event_id(tip))
    return server, source, room, auth, precious, tip, forged


@must_hold
def source_cannot_forge_our_user_s_power_levels():
    """The state after a gap has power levels in the name of A's user, which A has never signed. In the control it is the true one."""
    server, _, room, *_, forged = follow_into_forged_state(lambda server: server.user)
    require(event_id(forged) not in entries(server, room).values(), "A's state has the forged power levels")


@must_hold
def source_cannot_forge_a_third_server_s_power_levels():
    """The same in the name of a third server."""
    server, _, room, *_, forged = follow_into_forged_state()
    require(event_id(forged) not in entries(server, room).values(), "A's state has the forged power levels")


@must_hold
def waiting_redaction_hides_its_target():
    """A moderator's redaction waits behind a gap that nobody crosses. In the control there is no gap."""
    with set_up():
        room, auth = room_with_moderator(server := Server("A").start(), other := Hostile())
        lost = event_id(other.message(room, [secret := server.say(room, "secret")], auth))
        require(other.push(server, [other.event(room, "m.room.redaction", {"redacts": secret}, [secret if CONTROL else lost], auth)]), "it is refused")
    require(within(10, lambda: not content(server, room, secret)), "A holds the redaction, and still gives the words")


@must_hold
def withdrawal_shows_no_message_of_a_banned_server():
    """Beyond a gap, A bans a server's only user. After the withdrawal that user speaks on an old parent. In the control nothing is withdrawn."""
    with set_up():
        room, auth = room_with_moderator(server := Server("A").start(), other := Hostile())
        lost = other.message(room, [head := server.say(room)], auth)
        other.push(server, [after := other.event(room, "m.room.message", {}, [event_id(lost)], auth, depth=20)])
        assume(server, room, event_id(after), {"state": [*entries(server, room).values()]})
        server.set_membership(room, other.user, "ban")
        CONTROL or withdraw(server, room, event_id(after))
        other.push(server, [spam := other.message(room, [head], auth, "spam")])
    throughout(2, lambda: require(event_id(spam) not in {it["event_id"] for it in scrollback(server, room)}, "the banned user's message is shown"))


@must_hold
def stuck_room_asks_the_newcomer_that_has_its_missing_event():
    """A is stuck for a posted event whose parent was posted to B, which has never held the room and now joins. In the control A has both."""
    with set_up():
        start_together(host := Server("A"), newcomer := Server("B"))
        room, auth = room_with_moderator(host, other := Hostile())
        parent = other.message(room, [host.say(room)], auth)
        require((host if CONTROL else newcomer).post([canonical(parent)]), "the parent is refused")
        require(host.post([canonical(other.message(room, [event_id(parent)], auth))]), "the child is refused")
        time.sleep(7)
    join = {"user": newcomer.user, "via": [host.name], "until": "resident"}
    require(within(30, lambda: newcomer.call(in_room(room, "join"), join).status == 200), "B cannot join, and A does not ask it for the parent")


@must_hold
def message_sent_in_a_partition_reaches_synapse_after_the_crossing():
    """While A and its source are cut apart, A's user speaks, and Synapse purges that message's parent. In the control nothing is purged."""
    with set_up():
        home, server, room = shared_room(patience=2)
        unreachable(home, server)
        said = server.say(room)
        CONTROL or make_gap(home, room, [])
        unreachable()
        await_state(server, room, home.tell(room))
    await_event(home, said, 90)


def require_backlog_to_arrive(**settings):
    with set_up():
        home, server, room = shared_room()
        await_event(home, secret := server.say(room, "secret"))
        home.stop()
        home.configure(**settings)
        half = 15 if CONTROL else 150
        sent = [server.say(room) for _ in range(half)]
        sent += [server.send(room, "m.room.redaction", {"redacts": secret}), *(server.say(room) for _ in range(half))]
        home.start()

    def check():
        lacking, shown = set(sent) - set(home.arrivals(room)), home.in_room(home.token, room, "GET", f"event/{escape(secret)}")["content"]
        require(not lacking and not shown, f"Synapse lacks {len(lacking)} of {len(sent)} events, and shows the redacted one as {shown}")
    eventually(100, check)


@must_hold
def withdrawal_loses_no_undelivered_ban():
    """Beyond a state that is assumed by hand, A's user bans somebody while Synapse is out of reach. The operator withdraws the
    assumption, and assumes a later state. In the control the ban is delivered first."""
    with set_up():
        home, server, room = shared_room()
        home.join(room, home, home.register("spammer"))
        make_gap(home, room, [server])
        latest = home.tell(room)
        require(within(20, lambda: server.state(room, latest).status == 409), "the newest event does not come")
        made = cross_by_hand(server, room, home, latest)
        CONTROL or unreachable(home)
        key, ban = ("m.room.member", f"@spammer:{home.name}"), server.set_membership(room, f"@spammer:{home.name}", "ban")
        CONTROL and await_event(home, ban)
        for event in made:
            withdraw(server, room, event)
        unreachable()
        later = home.tell(room)
        require(within(20, lambda: server.state(room, later).status == 409), "a later event does not come")
        assume(server, room, later, {"from": home.name})
        await_event(home, server.say(room))

    def check():
        is_kept, is_there = entries(server, room)[key] == ban, home.entries(room)[key] == ban
        require(is_kept and is_there, f"the acknowledged ban is in A's state: {is_kept}, in Synapse's: {is_there}. {standing(server, room)}")
    eventually(45, check)


@must_hold
def event_sent_after_a_withdrawal_is_kept():
    """While the source is out of reach, A's user speaks, the operator withdraws an assumption that the server had made, and
    the user sets the topic. In the control nothing is withdrawn."""
    with set_up():
        home, server, room = shared_room(patience=2)
        await_state(server, room, make_gap(home, room, [server]))
        await_event(home, server.say(room))
        unreachable(home)
        said = server.say(room)
        time.sleep(12)  # the pauses between tries have grown by now
        CONTROL or withdraw(server, room, assumptions(server, room)[0]["event_id"])
        if not (topic := try_topic(server, room)):
            return "the topic is refused with a retry hint"
        unreachable()
        await_state(server, room, home.tell(room))
        await_event(home, said)
        await_event(home, server.say(room))
    require_topic_everywhere(home, server, room, topic)


@must_hold
def event_that_synapse_dropped_is_sent_again():
    """While Synapse is down, B joins through A, and A's user sets the topic. B is down for Synapse's first 8 seconds. In the control it is up."""
    with set_up():
        home, server, other = Home(), Server("A"), Server("B")
        start_together(home, server, other)
        home.join(room := create(server), server)
        await_event(home, server.say(room))
        home.stop()
        other.settle_in(room, [server])
        await_state(server, room, other.say(room))
        topic = try_topic(server, room)
        CONTROL or other.kill()
        home.start()
        time.sleep(8)
        CONTROL or other.start()
    require(within(90, lambda: home.entries(room).get(TOPIC) == topic), f"90 s after the last fault Synapse lacks A's topic. {standing(server, room)}")


@must_hold
def second_join_sends_to_synapse():
    """A join through Synapse stops at a gap. The operator forgets it, joins again and assumes a state. In the control it is not forgotten."""
    def join():
        require(server.join(room, [home], "resident", 4).last.get("stage") == "unverified", "the join does not wait")
        latest = home.tell(room)
        require(within(20, lambda: server.state(room, latest).status == 409), "the newest event does not come")
        return latest

    with set_up():
        home, server = Home(), Server("A")
        start_together(home, server)
        make_gap(home, room := home.create(), [])
        latest = join()
        if not CONTROL:
            require(request(server, "DELETE", in_room(room, "join")).status in (200, 204), "the join is not forgotten")
            latest = join()
        cross_by_hand(server, room, home, latest)
        require(within(30, lambda: server.call(in_room(room, "join")).json["stage"] == "resident"), "A does not become a resident")
        said = server.say(room)
    require(within(45, lambda: home.has(said)), f"after 45 s Synapse lacks A's message. {standing(server, room)}")


@must_hold
def assumed_state_ids_are_labelled():
    """`state_ids` is asked for the present beyond a gap, without `assumed=true`. In the control `entries` is."""
    with set_up():
        home, server, room = shared_room(patience=2)
        await_state(server, room, make_gap(home, room, [server]))
        await_state(server, room, latest := home.tell(room))
    for query in ("", f"?at={escape(latest)}"):
        reply = server.call(in_room(room, ("entries" if CONTROL else "state_ids") + query))
        require(reply.status == 409 and reply.json.get("status") == "assumed", f"the assumed state is given as {reply}")


@must_hold
def listed_invite_can_be_accepted():
    """Synapse cannot reach A for 7 seconds. Then it invites a second user of A, who accepts. In the control A stays in reach."""
    with set_up():
        home, server, room = shared_room(preset="private_chat")
        CONTROL or unreachable(server)
        home.tell(room)
        time.sleep(7)
        unreachable()
        home.do(room, "invite", user_id=(user := f"@second:{server.name}"))
        time.sleep(3 if CONTROL else 0)
        require([it["user_id"] for it in server.ok("the invites", f"{API}/invites").json["invites"]] == [user], "the invite is not listed")
    reply = patiently(90, lambda: server.call(in_room(room, "join?stream=false"), {"user": user, "via": [home.name]}, timeout=60))
    require(reply.status == 200, f"accepting a listed invite gets {reply}")


@must_hold
def ended_invite_keeps_its_place_in_the_queue():
    """While Synapse is paused, A's user sends 30 messages and takes back an invite of a Synapse user. In the control it sends a 31st."""
    with set_up():
        home, server, room = shared_room()
        home.register("guest")
        await_event(home, server.set_membership(room, guest := f"@guest:{home.name}", "invite"))
        pause(home)
        sent = [server.say(room) for _ in range(30)]
        sent.append(server.say(room) if CONTROL else server.set_membership(room, guest, "leave"))
        time.sleep(1)
        resume(home)
    require(within(60, lambda: set(sent) <= set(home.arrivals(room))), "Synapse does not get them all")
    order = [sent.index(it) for it in home.arrivals(room) if it in sent]
    require(order == sorted(order), f"Synapse has them in the order {order}")


@must_hold
def stuck_server_vouches_for_no_banned_user():
    """A is stuck at a gap in a space, in which a Synapse user is then banned. That user joins A's room, which is restricted to
    the space's members. In the control there is no gap."""
    with set_up():
        home, server, space = shared_room()
        token, user, room = home.register("banned"), f"@banned:{home.name}", create(server)
        home.join(space, home, token)
        await_state(server, space, home.tell(space))
        server.send(room, "m.room.join_rules", {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}, state_key="")
        CONTROL or make_gap(home, space, [server])
        home.do(space, "ban", user_id=user)
        ban = home.entries(space)["m.room.member", user]
        require(within(20, lambda: server.state(space, ban).status == (200 if CONTROL else 409)), "the ban does not come")
        time.sleep(15)
    reply = home.ask("POST", f"/join/{escape(room)}?via={server.name}", {}, token)
    require(server.membership(room, user) != "join", f"the banned user's join gets {reply.status}. Of the space, {standing(server, space)}")


@must_hold
def forged_state_erases_nothing():
    """A demotes the moderator of its source. The source makes a gap, with forged power levels after it, and redacts a message of
    A's on a parent from before the demotion. The operator withdraws the assumption. In the control the state is the true one."""
    with set_up():
        server, source, room, auth, precious, tip, _ = follow_into_forged_state()
        source.push(server, [redaction := source.event(room, "m.room.redaction", {"redacts": precious}, [precious], auth)])
        await_state(server, room, event_id(redaction))
        source.answer = lambda *_: None
        withdraw(server, room, event_id(tip))
    require(within(10, lambda: content(server, room, precious)), "after the withdrawal the message is still erased")


@must_hold
def ignored_redaction_stays_ignored_after_a_withdrawal():
    """Beyond two gaps, A demotes a moderator, and ignores that user's backdated redaction. The missing events come, and the operator
    withdraws the assumptions, the later one first. In the control they stay."""
    with set_up():
        server, other, lost, made = Server("A").start(), Hostile(), [], []
        room, auth = room_with_moderator(server, other)
        head = precious = server.say(room, "precious")
        for depth in (20, 40):
            lost.append(other.message(room, [head], auth))
            other.push(server, [after := other.event(room, "m.room.message", {}, [event_id(lost[-1])], auth, depth=depth)])
            made.append(head := event_id(after))
            assume(server, room, head, {"state": [*entries(server, room).values()]})
        demotion = server.send(room, "m.room.power_levels", {"users": {}}, state_key="")
        other.push(server, [redaction := other.event(room, "m.room.redaction", {"redacts": precious}, made[:1], auth)])
        await_state(server, room, event_id(redaction))
        require(content(server, room, precious), "the redaction is obeyed at once")
        server.post(map(canonical, lost))
        for event in [] if CONTROL else reversed(made):
            withdraw(server, room, event)
        await_state(server, room, demotion)
    throughout(3, lambda: require(content(server, room, precious), "the withdrawal has erased the message"))


@must_hold
def withdrawal_shows_a_banned_server_nothing():
    """Beyond a gap, A bans a server's only user and denies it by an ACL. The operator withdraws the assumption, and A's user sets a
    topic. That server asks for `hierarchy`. In the control nothing is withdrawn."""
    with set_up():
        server, other, banned = Server("A").start(), Hostile(), Hostile(ACCOMPLICE)
        room, auth = room_with_moderator(server, other)
        banned.become_member(server, room)
        lost = other.message(room, [server.say(room)], auth)
        other.push(server, [after := other.event(room, "m.room.message", {}, [event_id(lost)], auth, depth=20)])
        assume(server, room, event_id(after), {"state": [*entries(server, room).values()]})
        server.set_membership(room, banned.user, "ban")
        server.send(room, "m.room.server_acl", {"allow": ["*"], "deny": [ACCOMPLICE]}, state_key="")
        CONTROL or withdraw(server, room, event_id(after))
        try_topic(server, room)
    reply = banned.request(server, "GET", f"{MATRIX}/v1/hierarchy/{escape(room)}")
    require(reply.status != 200, f"the banned server is told the topic {reply.status == 200 and reply.json['room'].get('topic')!r}")


@must_hold
def new_key_under_an_old_id_is_taken():
    """A Synapse in a room of A's gets a new key under the old key's ID, after the old one has expired. In the control the ID is new too."""
    with set_up():
        home, server, other = Home(key_refresh_interval="6s"), Server("A"), Server("B")
        start_together(home, server, other)
        home.join(room := create(server), server)
        other.settle_in(room, [server])
        await_state(other, room, home.tell(room))
        home.stop()
        home.configure(signing_key=new_signing_key("b" if CONTROL else "a"))
        time.sleep(25)  # by now A and B hear each other, and do not ask Synapse
        home.start()
        said = home.tell(room)
    require(within(80, lambda: server.state(room, said).status == 200),
            f"after 80 s the Synapse's message gets {server.state(room, said).status}. {standing(server, room)}")


@must_hold
def auto_join_makes_a_member_a_resident():
    """A member server is restarted with its room in `auto_join`. In the control it has not joined before."""
    with set_up():
        room = Room()
        server = room.newcomer() if CONTROL else room.let_in()
        CONTROL or server.kill()
        server.flags.append(f"--set=auto_join={room.id}?via={room.admin.name}")
        server.start()
    stage = lambda: server.call(in_room(room.id, "join")).json.get("stage")
    require(within(45, lambda: stage() == "resident"), f"after 45 s its stage is {stage()}, and failed_auto_joins is {server.call(f'{API}/status').json['failed_auto_joins']}")


@must_hold
def auto_join_follows_a_corrected_upgrade():
    """A room's tombstone names a room that cannot be joined, and is then replaced by one that names another. In the control there is only the second."""
    def upgrade(**options):
        home.send(old, "m.room.tombstone", {"replacement_room": (new := home.create(**options)), "body": "upgraded"}, "")
        return new

    with set_up():
        home, server = Home().start(), Server("A")
        server.flags.append(f"--set=auto_join={(old := home.create())}?via={home.name}")
        server.start()
        await_state(server, old, home.tell(old))
        CONTROL or upgrade(preset="private_chat")
        time.sleep(5)
        new = upgrade()
    require(within(60, lambda: ("m.room.member", f"@roomstate:{server.name}") in home.entries(new)), "after 60 s it has not joined the new room")


@must_hold
def synapse_learns_that_its_invite_has_ended():
    """While Synapse is down, A's user takes back the invite of its only user, and A is restarted. In the control A is not."""
    with set_up():
        home, server = Home(), Server("A")
        start_together(home, server)
        server.set_membership(room := create(server), home.user, "invite")
        home.stop()
        server.set_membership(room, home.user, "leave")
        CONTROL or (server.kill(), server.start())
        home.start()
    is_invited = lambda: home.rows("select 1 from local_current_membership where room_id = ? and membership = 'invite'", room)
    require(within(90, lambda: not is_invited()), "after 90 s Synapse still shows the invite")


@must_hold
def refilled_replica_sends_what_was_queued():
    """While Synapse is out of reach, A's user speaks and bans Synapse's only user. A loses its disk, and is refilled by its
    replicas. In the control it is only restarted."""
    with set_up():
        home, replicas = Home(), [Server(label) for label in "ABC"]
        for it in replicas:
            it.name_as("replica", replicas)
        start_together(home, *replicas)
        home.join(room := create(server := replicas[0]), server)
        await_event(home, server.say(room))
        time.sleep(3)
        unreachable(home)
        sent = [server.say(room), server.set_membership(room, home.user, "ban")]
        server.kill() if CONTROL else server.wipe()
        server.start()
        unreachable()
    require(within(60, lambda: all(map(home.has, sent))), f"after 60 s Synapse has the message and the ban: {[*map(home.has, sent)]}")


@must_hold
def gap_is_crossed_although_one_user_was_kicked_in_it():
    """A has two users in the room, and follows Synapse. While the two servers are cut apart, the later user is kicked and history
    is purged. In the control nobody is kicked."""
    with set_up():
        home, server, room = shared_room(patience=2)
        await_event(home, server.set_membership(room, user := f"@second:{server.name}", "join"))
        unreachable(home, server)
        make_gap(home, room, [], lambda: CONTROL or home.do(room, "kick", user_id=user))
        unreachable()
        latest = home.tell(room)
    require(within(100, lambda: has_state(server, room, latest)), f"after 100 s the gap is not crossed. {standing(server, room)}, "
            f"and its join has refused_by: {server.call(in_room(room, 'join')).json.get('refused_by')}")


@must_hold
def synapse_is_sent_to_again_after_its_kick_has_failed():
    """In a short partition, T's admin demotes A's user, who kicks the only user of S. The merge undoes that kick. In the control there is no kick."""
    with set_up():
        home, owner, server = Home(), Home("T"), Server("A")
        start_together(home, owner, server)
        home.join(room := owner.create(power_level_content_override={"users": {server.user: 50}}), owner)
        server.settle_in(room, [owner])
        await_event(home, server.say(room))
        unreachable(server, owner)
        await_event(home, demotion := owner.send(room, "m.room.power_levels", {"users": {}}, ""))
        CONTROL or await_event(home, server.set_membership(room, home.user, "leave"))
        time.sleep(1)
        unreachable()
        await_state(server, room, demotion)
        require(within(40, lambda: server.membership(room, home.user) == "join"), "the kick holds")
        time.sleep(3)
        name = server.set_membership(room, server.user, "join", displayname="new")
    require(within(60, lambda: home.has(name)), f"after 60 s, S lacks an event of A's that T has: {owner.has(name)}. {standing(server, room)}")


@must_hold
def withdrawal_keeps_the_messages_between_two_gaps():
    """A crosses a gap, its user speaks, and it crosses a second. The operator withdraws the second assumption. In the control it stays."""
    with set_up():
        home, server, room = shared_room(patience=2)
        await_state(server, room, make_gap(home, room, [server]))
        await_event(home, (said := [server.say(room, f"message {number}") for number in range(10)])[-1])
        await_state(server, room, make_gap(home, room, [server]))
        require(set(said) <= {it["event_id"] for it in scrollback(server, room)}, "the messages are not shown to begin with")
        CONTROL or withdraw(server, room, max(assumptions(server, room), key=lambda it: it["made_at_ms"])["event_id"])
        await_state(server, room, home.tell(room))

    def check():
        shown, exported = set(said) & {it["event_id"] for it in scrollback(server, room)}, server.export(room).count(b'"message ')
        require(len(shown) == exported == 10, f"of 10 acknowledged messages, `messages` has {len(shown)} and the export {exported}. {standing(server, room)}")
    eventually(45, check)


run([event_sent_before_a_crossing_is_kept, gap_hides_no_earlier_messages, backlog_reaches_synapse, withdrawal_loses_no_undelivered_ban,
     event_sent_after_a_withdrawal_is_kept, event_that_synapse_dropped_is_sent_again, second_join_sends_to_synapse,
     assumed_state_ids_are_labelled, listed_invite_can_be_accepted, ended_invite_keeps_its_place_in_the_queue,
     stuck_server_vouches_for_no_banned_user, forged_state_erases_nothing, ignored_redaction_stays_ignored_after_a_withdrawal,
     withdrawal_shows_a_banned_server_nothing, new_key_under_an_old_id_is_taken, auto_join_makes_a_member_a_resident,
     auto_join_follows_a_corrected_upgrade, synapse_learns_that_its_invite_has_ended, refilled_replica_sends_what_was_queued,
     gap_is_crossed_although_one_user_was_kicked_in_it, synapse_is_sent_to_again_after_its_kick_has_failed,
     backlog_reaches_a_synapse_with_its_default_limits, event_sent_in_a_partition_outlasts_the_crossing,
     source_cannot_forge_our_user_s_power_levels, waiting_redaction_hides_its_target, withdrawal_shows_no_message_of_a_banned_server,
     stuck_room_asks_the_newcomer_that_has_its_missing_event, source_cannot_forge_a_third_server_s_power_levels,
     message_sent_in_a_partition_reaches_synapse_after_the_crossing,
     synapse_gets_everything_across_outages_purges_and_withdrawals, withdrawal_keeps_the_messages_between_two_gaps], seconds=240)
