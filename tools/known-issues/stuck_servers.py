"""Stuck servers, withdrawals and deliveries beside Synapse, and the evidence of its module."""
import contextlib
import http.client
import sqlite3
import time
from types import MappingProxyType
from urllib.parse import unquote

from lib import module
from lib.federation import (
    API,
    BUSY,
    HONEST,
    Server,
    escape,
    exchange,
    in_room,
    patiently,
    ports,
    require_alike,
)
from lib.gaps import (
    Home,
    assume,
    await_event,
    await_state,
    content,
    create,
    entries,
    following,
    make_gap,
    room_with_moderator,
    shared_room,
    standing,
    start_together,
    withdraw,
)
from lib.hostile import MATRIX, Hostile, canonical, digest, event_id, now_ms, signature
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    stated_limit,
    within,
)

MEMBER, LEVELS, ACL, REDACTION = "m.room.member", "m.room.power_levels", "m.room.server_acl", "m.room.redaction"


class Scripted(Hostile):
    """Answers in a form that Synapse reads, by a part of the path."""
    answers = MappingProxyType({})

    def _answer(self, path):
        found = [answer for part, answer in self.answers.items() if part in unquote(path)]
        status, _, body = (200, {}, canonical(found[0])) if found else super()._answer(path)
        return status, {"Content-Type": "application/json"}, body


def try_say(server, room):
    return server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {"body": "hello"}})


def redaction_by(sender, room, target, parents, auth, is_old=False, **fields):
    """Returns it with its ID. Before room version 11, the target is neither in the content nor signed."""
    event = sender.event(room, REDACTION, {} if is_old else {"redacts": target}, parents, auth, **fields, **{"redacts": target} if is_old else {})
    signed = {name: it for name, it in event.items() if name not in ("signatures", "redacts")}
    event["signatures"] = {sender.name: {sender.key_id: signature(sender.key, signed)}}
    return event, "$" + digest(canonical(signed)).replace("+", "-").replace("/", "_")


def with_module(witness, **config):
    return Home(modules=[{"module": "roomstate_synapse.Roomstate", "config": {"mode": "on", "witnesses": [witness.name]} | config}])


def membership_on(home, room, user):
    return home.in_room(home.token, room, "GET", f"state/{MEMBER}/{escape(user)}")["membership"]


@set_up()
def old_room_with_member(witness, member):
    """A room of version 10 with an ACL, and a plain member. Returns it with that member's auth events."""
    member.agent, room = "Synapse/1", create(witness, "10")
    witness.send(room, ACL, {"allow": ["*"], "deny": ["spam.example"]}, state_key="")
    path = f"{MATRIX}/v1/make_join/{escape(room)}/{escape(member.user)}?ver=10"
    template = patiently(10, lambda: member.request(witness, "GET", path)).json["event"]
    join, reply = member.send_join(witness, room, template["prev_events"], template["auth_events"], template["depth"])
    require(reply.status == 200, f"the join gets {reply}")
    state = entries(witness, room)
    return room, [state["m.room.create", ""], state[LEVELS, ""], event_id(join)]


@set_up()
def plant_rejected_events(witness, member, room, auth):
    """The member sends power levels, an invite that cites them, and an ACL and power levels that cite the invite. The rules reject all
    four, which are ancestors of its message. But for the control, it redacts the first."""
    parents = [witness.say(room)]
    levels = member.event(room, LEVELS, {"users": {member.user: 100}}, parents, auth, state_key="")
    invite = member.event(room, MEMBER, {"membership": "invite"}, parents, [auth[0], event_id(levels), auth[2]], state_key=f"@x:{member.name}")
    forged = [member.event(room, kind, {}, parents, [auth[0], event_id(invite)], state_key="") for kind in (ACL, LEVELS)]
    events = [levels, invite, *forged]
    member.answer = lambda path, _: {"pdus": events, "events": events} if any(it in path for it in ("/event/", "/backfill/", "/get_missing")) else None
    member.push(witness, [message := member.event(room, "m.room.message", {}, map(event_id, forged), auth, depth=20)])
    await_state(witness, room, event_id(message), 30)
    if not CONTROL:
        redaction, last = redaction_by(member, room, event_id(levels), [event_id(message)], auth, is_old=True, depth=21)
        member.push(witness, [redaction])
        await_state(witness, room, last)
    return events


@must_hold
def contact_replaces_no_proven_entry():
    """A plain member redacts its own rejected power levels. As the contact of a Synapse with the module, it then names rejected
    events in place of the proven power levels and ACL. In the control it redacts nothing."""
    witness, liar = Server("W").start(), Scripted()
    home = with_module(witness).start()
    with set_up():
        room, auth = old_room_with_member(witness, liar)
        planted = {event_id(it): it for it in plant_rejected_events(witness, liar, room, auth)}
        head, true = witness.say(room), entries(witness, room)
        ids = [*true.values(), head]
        copies = {it: witness.ok("an event", in_room(room, f"events/{escape(it)}")).json for it in ids} | planted
        false = true | dict(zip([(ACL, ""), (LEVELS, "")], [*planted][2:]))
        state = [copies[it] for it in true.values()]
        template = {"room_id": room, "type": MEMBER, "sender": home.user, "state_key": home.user, "content": {"membership": "join"}, "depth": 50,
                    "prev_events": [head], "auth_events": [*auth[:2], true["m.room.join_rules", ""]], "origin_server_ts": now_ms()}
        answers = {"/make_join/": {"room_version": "10", "event": template},
                   "/send_join/": {"state": [it for it in state if it["type"] != MEMBER], "auth_chain": state, "members_omitted": True,
                                   "servers_in_room": [liar.name]},
                   "/state_ids/": {"pdu_ids": [*false.values()], "auth_chain_ids": [*true.values(), *planted]},
                   "/state/": {"pdus": [copies[it] for it in false.values()], "auth_chain": [*state, *planted.values()]},
                   **{f"/event/{name}": {"pdus": [it]} for name, it in copies.items()}}
        liar.answer, liar.answers = lambda *_: None, answers
        home.join(room, liar)
        require(within(60, lambda: not home.rows("select 1 from partial_state_rooms")), "the room stays partial")
    stored = home.entries(room)
    wrong = {kind: home.ask("GET", f"/rooms/{escape(room)}/state/{kind}/").status for kind in (ACL, LEVELS) if stored.get((kind, "")) != true[kind, ""]}
    require(not wrong, f"Synapse has lost these proven entries, and its clients get: {wrong}")


@must_hold
def plain_member_stops_no_verified_join():
    """A plain member redacts its own rejected power levels, and is banned. A Synapse with `unverifiable: refuse` then joins through an
    honest server. In the control nothing is redacted."""
    witness, contact, member = Server("W").start(), Server("A").start(), Hostile()
    home = with_module(witness, unverifiable="refuse").start()
    with set_up():
        room, auth = old_room_with_member(witness, member)
        contact.settle_in(room, [witness])
        plant_rejected_events(witness, member, room, auth)
        require_alike([witness, contact], room, witness.set_membership(room, member.user, "ban"))
    reply = home.ask("POST", f"/join/{escape(room)}?via={contact.name}", {})
    require(reply.status == 200, f"the join gets {reply}")


@set_up()
def add_moderator_and_troll(home, room):
    """Returns the troll, and a function by which the moderator bans it and is then demoted."""
    moderator, troll = home.register("moderator"), f"@troll:{home.name}"
    home.do(room, "join", moderator), home.do(room, "join", home.register("troll"))
    levels = home.in_room(home.token, room, "GET", f"state/{LEVELS}/")
    home.send(room, LEVELS, levels | {"users": levels["users"] | {f"@moderator:{home.name}": 50}}, "")
    return troll, lambda: (home.do(room, "ban", moderator, user_id=troll), home.send(room, LEVELS, levels, ""))


@must_hold
def restarted_stuck_resident_lifts_no_ban():
    """A is stuck behind its contact, and refuses messages. Both are restarted, and A is up first. Its user's message must not lift a
    ban on Synapse. In the control Synapse is up first."""
    with set_up():
        home, server, room = shared_room()
        troll, ban_and_demote = add_moderator_and_troll(home, room)
        home.register("guest")
        await_state(server, room, home.tell(room))
        server.kill()
        home.do(room, "invite", user_id=f"@guest:{home.name}", reason="a typo")
        home.in_room(home.token, room, "PUT", f"redact/{escape(home.entries(room)[MEMBER, f'@guest:{home.name}'])}/1", {})
        ban_and_demote()
        home.stop()  # which empties its queue, as a long outage does
        home.start(), server.start()
        is_stuck = lambda: (server.ok("the status", f"{API}/status").json["rooms"][0]["detail"] or {}).get("stuck")
        require(within(60, is_stuck) and try_say(server, room).status in (200, *BUSY), "A is not stuck")
        home.stop(), server.kill()
        CONTROL and home.start()
        server.start()
    knew, sent = is_stuck(), try_say(server, room)
    if sent.status in BUSY:
        return "the message is refused with a retry hint"
    CONTROL or home.start()
    await_event(home, sent.json["event_id"])
    home.tell(room)
    require((found := membership_on(home, room, troll)) == "ban", f"A said stuck: {knew}, and took a message. The banned user's membership on Synapse is {found}")


def source_behind_proxy():
    """Like `shared_room` with a source, but Synapse is behind a proxy."""
    home = Home()
    listener, server = home.settings["listeners"][0], following("A", home)
    stand_in = module.Home.__new__(module.Home)
    stand_in.settings, stand_in.folder, stand_in.port = home.settings, home.folder, listener["port"]
    front = module.Front(stand_in)
    start_together(home, server)
    server.settle_in(room := home.create(power_level_content_override={"users": {server.user: 90}}), [home])
    return home, server, room, front


@must_hold
def crossing_lifts_no_ban_for_a_delivered_message():
    """Synapse stores A's message, and A goes down before Synapse has shown it. Within a gap a moderator bans a troll and is demoted.
    A comes back and crosses the gap, and no user of A's does anything. In the control Synapse shows the message first."""
    with set_up():
        home, server, room, front = source_behind_proxy()
        troll, ban_and_demote = add_moderator_and_troll(home, room)
        await_state(server, room, home.tell(room))
        time.sleep(2)
        CONTROL or front.held.update(["/v1/event/", "/v1/timestamp_to_event/", "/v1/backfill/"])
        await_event(home, server.say(room))
        time.sleep(2)
        owed = server.ok("the status", f"{API}/status").json["rooms"][0]["detail"]["undelivered"]
        require(CONTROL or owed, "A has confirmed the message")
        server.process.terminate(), server.process.wait()
        front.held.clear()
        await_state(server, room, make_gap(home, room, [server], ban_and_demote))
    within(15, lambda: membership_on(home, room, troll) != "ban")
    await_state(server, room, home.tell(room))
    found = membership_on(home, room, troll), content(server, room, entries(server, room)[MEMBER, troll])["membership"]
    require(found == ("ban", "ban"), f"the banned user's membership is {found[0]} on Synapse, and {found[1]} on A")


@stated_limit
def message_of_a_plain_user_arrives_although_its_merge_would_lift_a_ban():
    """Like the next, but A's user may not ban."""
    message_arrives_although_its_merge_would_lift_a_ban(may_ban=False)


@must_hold
def message_arrives_although_its_merge_would_lift_a_ban(may_ban=True):
    """A's user speaks while Synapse is down. Within a gap a moderator bans a troll and is demoted, and A crosses that gap.
    In the control nobody is banned."""
    with set_up():
        home, server, room = shared_room(patience=2)
        may_ban or home.send(room, LEVELS, home.in_room(home.token, room, "GET", f"state/{LEVELS}/") | {"users": {}}, "")
        troll, ban_and_demote = add_moderator_and_troll(home, room)
        await_state(server, room, home.tell(room))
        home.stop()
        said = server.say(room)
        server.kill(), home.start()
        await_state(server, room, make_gap(home, room, [server], (lambda: None) if CONTROL else ban_and_demote))
    await_event(home, said, 40)
    await_state(server, room, home.tell(room))
    found = membership_on(home, room, troll), content(server, room, entries(server, room)[MEMBER, troll])["membership"]
    require(CONTROL or found == ("ban", "ban"), f"the banned user's membership is {found[0]} on Synapse, and {found[1]} on A")


@must_hold
def forged_state_voids_no_redaction():
    """A source forges a moderator's demotion in the state after a gap, so that A ignores that user's redaction. The missing event comes,
    and the operator withdraws the assumption. In the control the state is the true one."""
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
        secret = server.say(room, "secret")
        lost, state = source.message(room, [secret], auth), entries(server, room)
        forged = source.event(room, LEVELS, {"users": {}}, [event_id(lost)], [auth[0], state[MEMBER, server.user]], state_key="", depth=20, sender=Hostile().user)
        state |= {} if CONTROL else {(LEVELS, ""): event_id(forged)}
        tip, source.answer = source.event(room, "m.room.message", {}, [event_id(lost)], auth, depth=21), answer
        source.push(server, [tip])
        await_state(server, room, event_id(tip))
        redaction, redaction_id = redaction_by(source, room, secret, [event_id(tip)], auth, depth=22)
        source.push(server, [redaction])
        await_state(server, room, redaction_id)
        source.answer = lambda *_: None
        server.post([canonical(lost)])
        withdraw(server, room, event_id(tip))
        require_alike([server], room, redaction_id)
    require(within(10, lambda: not content(server, room, secret)), "the history is whole, and the redacted message is still served")


@must_hold
def withdrawal_brings_no_redacted_words_back():
    """A gap is filled, and A obeys a moderator's redaction from within it. Later that user is kicked, and the operator withdraws the
    assumption. In the control the user stays."""
    with set_up():
        server, other = Server("A").start(), Hostile()
        room, auth = room_with_moderator(server, other)
        redaction, redaction_id = redaction_by(other, room, secret := server.say(room, "secret"), [secret], auth, depth=10)
        other.push(server, [after := other.event(room, "m.room.message", {}, [redaction_id], auth, depth=11)])
        assume(server, room, event_id(after), {"state": [*entries(server, room).values()]})
        server.post([canonical(redaction)])
        require_alike([server], room, redaction_id)
        require(within(10, lambda: not content(server, room, secret)), "the redaction is not obeyed")
        last = server.say(room) if CONTROL else server.set_membership(room, other.user, "leave")
        withdraw(server, room, event_id(after))
        require_alike([server], room, last)
    require(within(10, lambda: not content(server, room, secret)), "the redacted message is served again")


@must_hold
def withdrawn_state_is_gone():
    """A's user has an undelivered message from before a withdrawal. The operator assumes a wrong state by hand, and withdraws it. Once
    the gap is filled, the present must be resolved. In the control there is no such message."""
    with set_up():
        server, other = Server("A").start(), Hostile()
        room, auth = room_with_moderator(server, other)
        lost, state = other.message(room, auth[:1], auth), {"state": [*entries(server, room).values()]}
        other.push(server, [first := other.event(room, "m.room.message", {}, [event_id(lost)], auth, depth=20)])
        assume(server, room, event_id(first), state)
        CONTROL or server.say(room)
        withdraw(server, room, event_id(first))
        other.push(server, [second := other.event(room, "m.room.message", {}, [event_id(first)], auth, depth=21)])
        assume(server, room, event_id(second), state)
        withdraw(server, room, event_id(second))
        server.post([canonical(lost)])
    require(within(10, lambda: server.state(room).status == 200), f"the present gets {server.state(room).status}: {server.call(in_room(room, 'assumptions')).json}")


@must_hold
def redaction_within_a_gap_counts_once_it_is_filled():
    """Within a gap a user redacts its own message, and leaves. A crosses the gap, the missing events come, and the operator withdraws the
    assumption. In the control nothing is assumed."""
    with set_up():
        server, other = Server("A").start(), Hostile()
        room, auth = room_with_moderator(server, other)
        other.push(server, [secret := other.message(room, auth[:1], auth, "secret")])
        redaction, redaction_id = redaction_by(other, room, event_id(secret), [event_id(secret)], auth, depth=10)
        left = other.event(room, MEMBER, {"membership": "leave"}, [redaction_id], auth, state_key=other.user, depth=11)
        other.push(server, [left])
        CONTROL or assume(server, room, event_id(left), {"state": [*entries(server, room).values()]})
        server.post([canonical(redaction)])
        await_state(server, room, redaction_id)
        CONTROL or withdraw(server, room, event_id(left))
        require_alike([server], room, event_id(left))
    require(within(10, lambda: not content(server, room, event_id(secret))), "the history is whole, and the redacted message is still served")


@must_hold
def witness_that_has_left_stops_no_join():
    """The witness's user is kicked from a room. A Synapse with the module's defaults then joins it. In the control the witness never was in it."""
    witness, origin = Server("W").start(), Home("T")
    start_together(origin, home := with_module(witness))
    with set_up():
        room = origin.create()
        if not CONTROL:
            witness.settle_in(room, [origin])
            origin.do(room, "kick", user_id=witness.user)
            require(within(20, lambda: witness.membership(room, witness.user) == "leave"), "the kick does not come")
        origin.tell(room)
    replies = [home.ask("POST", f"/join/{escape(room)}?via={origin.name}", {}) for _ in range(3)]
    require(replies[-1].status == 200, f"three joins get {replies[-1]}")


@must_hold
def contact_that_has_left_silences_nobody():
    """While A is down, the only user of its contact says goodbye and leaves. A's user must be able to go on. In the control A is up."""
    with set_up():
        home, server, room = shared_room()
        await_state(server, room, home.tell(room))
        CONTROL or server.kill()
        home.tell(room), home.tell(room)
        home.do(room, "leave")
        CONTROL and within(20, lambda: server.membership(room, home.user) == "leave")
        home.stop()  # which empties its queue, as a long outage does
        home.start()
        CONTROL or server.start()
        require(within(40, lambda: server.state(room, home.arrivals(room)[-1]).status in (200, 409)), "the leave does not come")
    reply = patiently(45, lambda: try_say(server, room))
    require(reply.status == 200, f"a message gets {reply}. {standing(server, room)}")


@set_up()
def room_with_unknown_sender():
    """While Synapse is down, B joins through A, speaks, and goes down. Until B is back, Synapse cannot check its events."""
    home, server, other = Home(), Server("A"), Server("B")
    start_together(home, server, other)
    home.join(room := create(server), server)
    home.register("guest")
    await_event(home, server.say(room))
    home.stop()
    other.settle_in(room, [server])
    await_state(server, room, said := other.say(room))
    CONTROL or other.kill()
    return home, server, other, room, said


def require_delivery(home, server, other, room, said, sent):
    with set_up():
        CONTROL or (time.sleep(25), other.start())
        await_event(home, said, 120)
    lacking = lambda: [number for number, it in enumerate(sent) if not home.has(it)]
    owed = lambda: server.ok("the status", f"{API}/status").json["rooms"][0]["detail"].get("undelivered")
    within(90, lambda: not lacking() or not owed())
    require(within(10, lambda: not lacking()), f"of {len(sent)} events, Synapse's timeline lacks {lacking()}, and A lists as undelivered: {owed()}")


@must_hold
def message_that_synapse_made_an_outlier_is_sent_again():
    """A's user sends 30 messages after one of B's, which is down for Synapse's first 25 seconds. In the control B is up."""
    home, server, other, room, said = room_with_unknown_sender()
    sent = [server.say(room) for _ in range(30)]
    require_delivery(home.start(), server, other, room, said, sent)


@must_hold
def invite_that_synapse_dropped_is_sent_again():
    """The same for the invite of a user of Synapse's, which it has as an outlier from the start."""
    home, server, other, room, said = room_with_unknown_sender()
    require_delivery(home.start(), server, other, room, said, [server.set_membership(room, f"@guest:{home.name}", "invite")])


@must_hold
def inspector_sees_a_wrong_stored_state():
    """Synapse's tables have an old topic. The inspector's explanation must say so, as `explain` does. In the control they are sound."""
    with set_up():
        room = (home := Home().start()).create()
        old, new = (home.send(room, "m.room.topic", {"topic": it}, "") for it in ("old", "new"))
        last = home.tell(room)
        home.stop()
        with contextlib.closing(sqlite3.connect(home.database)) as link, link:
            CONTROL or link.execute("UPDATE state_groups_state SET event_id = ? WHERE event_id = ?", (old, new))
        is_wrong = module.roomstate("explain", home.database, "--at", last, "--type", "m.room.topic").returncode == 1
        is_wrong |= module.audit(home.database)[0] == 1
        spawn([program("roomstate"), "inspect", home.database, "--listen", f"{HONEST}:{(port := next(ports))}", "--no-browser"])
        path = in_room(room, f"explain?at={escape(last)}&type=m.room.topic&state_key=")
        ask = lambda: exchange(http.client.HTTPConnection(HONEST, port, timeout=30), "GET", path, None)
        require(within(30, lambda: ask().status == 200), f"the inspector gives {ask()}")
    require(bool(ask().json.get("contradicts_store")) == is_wrong, f"it names the new topic: {new.encode() in ask().body}, and no contradiction")


@must_hold
def one_witness_silences_no_resident():
    """In a room with a notary, one of B's witnesses, a plain member, keeps sending messages with
    unknown parents. B's moderator must be able to ban it, at worst after `accept-loss`. In the control it is no witness."""
    with set_up():
        owner, server, liar = Server("A").start(), Server("B").start(), Hostile()
        liar.agent, room = "Synapse/1", owner.create()
        join, auth = liar.become_member(owner, room)
        owner.send(room, LEVELS, {"users": {server.user: 50}}, state_key="")
        server.settle_in(room, [owner])
        server.kill()
        server.name_as("witness", [owner] if CONTROL else [owner, liar])
        server.start()

    def ban():
        liar.push(server, [liar.message(room, [event_id(liar.message(room, [join], auth))], auth)])
        server.call(f"{API}/losses/accept", {})
        reply = server.call(in_room(room, "membership"), {"user_id": liar.user, "membership": "ban", "sender": server.user})
        require(reply.status == 200 or time.sleep(5), f"the ban gets {reply}")
    eventually(40, ban)


@must_hold
def audit_sees_damage_beside_redacted_levels():
    """In version 10, power levels are redacted, and a plain user invites. Later, Synapse's tables lose a ban, which no redaction
    explains. `audit` must name that entry. In the control nothing is redacted, and the owner invites."""
    with set_up():
        room = (home := Home().start()).create("10")
        home.do(room, "join", plain := home.register("plain")), home.do(room, "join", home.register("troll")), home.register("guest")
        levels = home.send(room, LEVELS, home.in_room(home.token, room, "GET", f"state/{LEVELS}/") | {"invite": 50, "kick": 60}, "")
        CONTROL or home.in_room(home.token, room, "PUT", f"redact/{escape(levels)}/1", {})
        home.do(room, "invite", None if CONTROL else plain, user_id=f"@guest:{home.name}")
        join = home.entries(room)[MEMBER, troll := f"@troll:{home.name}"]
        ban = home.send(room, MEMBER, {"membership": "ban"}, troll)
        home.stop()
        with contextlib.closing(sqlite3.connect(home.database)) as link, link:
            link.execute("UPDATE current_state_events SET event_id = ? WHERE event_id = ?", (join, ban))
    code, findings = module.audit(home.database)
    require(code == 1 and troll in str(findings), f"it exits with {code}, and finds only {[it['finding'] for it in findings]}")


run([contact_replaces_no_proven_entry, plain_member_stops_no_verified_join, restarted_stuck_resident_lifts_no_ban,
     crossing_lifts_no_ban_for_a_delivered_message, withdrawn_state_is_gone, forged_state_voids_no_redaction,
     redaction_within_a_gap_counts_once_it_is_filled, witness_that_has_left_stops_no_join, contact_that_has_left_silences_nobody,
     withdrawal_brings_no_redacted_words_back, message_that_synapse_made_an_outlier_is_sent_again, invite_that_synapse_dropped_is_sent_again,
     message_arrives_although_its_merge_would_lift_a_ban, message_of_a_plain_user_arrives_although_its_merge_would_lift_a_ban,
     inspector_sees_a_wrong_stored_state, one_witness_silences_no_resident, audit_sees_damage_beside_redacted_levels], seconds=300)
