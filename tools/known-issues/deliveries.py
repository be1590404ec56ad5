"""What Matrix servers get after moves, purges and withdrawals, and beside members."""
from urllib.parse import unquote

from lib.federation import Server, escape
from lib.gaps import (
    Home,
    assume,
    await_event,
    await_state,
    entries,
    following,
    room_with_moderator,
    start_together,
    withdraw,
)
from lib.hostile import Hostile, event_id
from lib.members import Room
from lib.operating import Operated
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

LEVELS, RULES = "m.room.power_levels", "m.room.join_rules"


@must_hold
def move_sends_a_long_backlog():
    """Synapse is down during 1,100 messages, and their sender is moved. Synapse must get them from the first on.
    In the control the sender is only restarted."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        home.join(room := server.create(), server)
        await_event(home, server.say(room))
        home.stop()
        sent = [server.say(room) for _ in range(1100)]
        export, done = server.export_all()
        server.stop()
        require(CONTROL or done.returncode == server.import_all(export).returncode == 0, "the move fails")
        server.start(), home.start()
    within(60, lambda: home.has(sent[100]))
    require(not (lacking := sum(not home.has(it) for it in sent[:100])), f"Synapse lacks {lacking} of the first 100")


@must_hold
def events_whose_parents_synapse_has_purged_arrive():
    """While Synapse is down, A's user speaks and bans a troll. While A is down, Synapse goes on and purges, which leaves A no gap.
    Then nobody speaks. In the control nothing is purged."""
    home, server = Home(), Server("A")
    with set_up():
        start_together(home, server)
        server.send(room := server.create(), LEVELS, {"users": {home.user: 50}}, state_key="")
        home.join(room, server), home.join(room, server, home.register("troll"))
        await_state(server, room, home.tell(room))
        home.stop()
        sent = [*(server.say(room) for _ in range(14)), server.set_membership(room, f"@troll:{home.name}", "ban")]
        server.kill(), home.start()
        for number in range(20):
            home.send(room, "org.example.entry", {}, str(number))
        kept = home.tell(room)
        CONTROL or home.purge(room, kept)
        home.stop(), home.start(), server.start()
        await_state(server, room, kept)
    lacking = lambda: [number for number, it in enumerate(sent) if not home.has(it)]
    require(within(90, lambda: not lacking()), f"of {len(sent)} events, Synapse lacks {lacking()}")


@must_hold
def withdrawal_keeps_an_entry_whose_past_the_source_has_purged():
    """Beyond a gap, A's user sets the topic, which the source never gets. The source purges again, and the operator withdraws the
    assumption. In the control the source still has its earlier state."""
    def answer(path, _):
        if "/make_leave/" in path:
            return {"room_version": "12", "event": {"prev_events": [event_id(tips[-1])]}}
        if "/state_ids/" in path and any(event_id(it) in unquote(path) for it in tips[0 if CONTROL else -1:]):
            return {"pdu_ids": [*state.values()], "auth_chain_ids": []}

    def go_on(depth):
        tips.append(source.event(room, "m.room.message", {}, [event_id(source.message(room, auth[:1], auth, str(depth)))], auth, depth=depth))
        source.answer = answer
        source.push(server, tips[-1:])
        await_state(server, room, event_id(tips[-1]))
    with set_up():
        server = following("A", source := Hostile()).start()
        room, auth = room_with_moderator(server, source)
        state, tips = entries(server, room), []
        go_on(20)
        topic = server.send(room, "m.room.topic", {"topic": "ours"}, state_key="")
        source.answer = lambda *_: None
        withdraw(server, room, event_id(tips[0]))
        go_on(40)
    eventually(15, lambda: require(topic in entries(server, room).values(), "the acknowledged topic has left the state"))


@must_hold
def state_assumed_by_hand_keeps_an_undelivered_join_rule():
    """A's moderator sets a join rule that another server never gets. Behind a gap, that server's administrator sets one too, which state
    resolution puts first. The operator assumes the state after the gap. In the control there is no gap."""
    with set_up():
        room, auth = room_with_moderator(server := Server("A").start(), other := Hostile())
        server.set_membership(room, moderator := f"@moderator:{server.name}", "join")
        auth[0] = server.send(room, LEVELS, {"users": {other.user: 100, moderator: 50}}, state_key="")
        state, lost = entries(server, room), other.message(room, auth[:1], auth)
        ours = server.send(room, RULES, {"join_rule": "invite"}, state_key="", sender=moderator)
        theirs = other.event(room, RULES, {}, [event_id(lost)], auth, state_key="", depth=20)
        after = other.event(room, "m.room.message", {}, [event_id(theirs)], auth, depth=21)
        other.push(server, [lost] * CONTROL + [theirs, after])
        CONTROL or assume(server, room, event_id(after), {"state": [*(state | {(RULES, ""): event_id(theirs)}).values()]})
        await_state(server, room, event_id(after))
    require(entries(server, room)[RULES, ""] == ours, "the acknowledged join rule is replaced")


@must_hold
def member_uses_up_none_of_synapse_s_tries_to_page_back():
    """Synapse gives up paging back once five servers have denied that, and on SQLite it asks them in any order. So it is left with a
    member alone, which it must neither count nor shun. In the control the residents are up."""
    home, scene = Home().start(), Room()
    with set_up():
        member = scene.let_in()
        scene.settle()
        home.join(scene.id, scene.admin)
        require(within(60, lambda: not home.rows("select 1 from partial_state_rooms")), "the room stays partial")
        for server in [member] if CONTROL else scene.residents:
            server.kill()
        home.ask("GET", f"/rooms/{escape(scene.id)}/messages?dir=b&limit=100")
        log = (home.folder / "log").read_text
        require(CONTROL or within(30, lambda: f" from {member.name} because" in log()), "Synapse does not ask the member")
    require("Backfill denied" not in log(), "Synapse counts the member's answer as a denial")
    require(CONTROL or not home.rows("select 1 from destinations where destination = ? and retry_interval", member.name), "Synapse shuns the member")


run([move_sends_a_long_backlog, events_whose_parents_synapse_has_purged_arrive, withdrawal_keeps_an_entry_whose_past_the_source_has_purged,
     state_assumed_by_hand_keeps_an_undelivered_join_rule, member_uses_up_none_of_synapse_s_tries_to_page_back], seconds=300)
