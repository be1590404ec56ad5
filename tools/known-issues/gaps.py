"""A removal that comes from a Matrix server behind a gap, which that server no longer fills."""
from lib.federation import Server, in_room, start_all
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


def kick_behind_a_gap(has_replica, is_promoted_in_the_gap, replica_has_user=False, guest_leaves=False):
    """A Matrix server's moderator kicks B's user and speaks. It sends the message alone, and refuses the history."""
    with set_up():
        servers = maker, server = Server("A"), Server("B")
        pair = [server, Server("R")] if has_replica else []
        for it in pair:
            it.name_as("replica", pair)
        start_all([*servers, *pair[1:]])
        home, room = Hostile(), maker.create()
        home.agent = "Synapse/1"
        server.settle_in(room, [maker])
        if replica_has_user:
            pair[1].settle_in(room, [maker])
        join, _ = home.become_member(maker, room)
        home.introduce(server, room)
        require(within(20, lambda: all(it.state(room, join).status == 200 for it in pair or [server])), "no sync")
        if is_promoted_in_the_gap:
            server.kill()
        head = levels = maker.send(room, "m.room.power_levels", {"users": {home.user: 50}}, state_key="")
        require(is_promoted_in_the_gap or within(20, lambda: server.state(room, levels).status == 200), "no sync")
        users = [it.user for it in (pair if replica_has_user else [server])]
        entries = [maker.ok("an entry", in_room(room, f"entry?type=m.room.member&state_key={it}&inline=false")).json["entry"] for it in users]
        maker.kill()
        if is_promoted_in_the_gap:
            server.start()
        for user, entry in zip(users, entries):
            head = event_id(home.event(room, "m.room.member", {"membership": "leave"}, [head], [levels, join, entry], state_key=user))
        home.stock_reply = 403, {}, b'{"errcode":"M_FORBIDDEN","error":"Host not in room."}'
        last = home.message(room, [head], [levels, join])
        if guest_leaves:
            last = home.event(room, "m.room.member", {"membership": "leave"}, [head], [levels, join], state_key=f"@guest:{home.name}")
        require(home.push(server, [last]), "the last event is refused")
    for it in pair or [server]:
        require(within(20, lambda: it.state(room).json.get("caught_up") is False), f"B has no user left, and {it.name} says caught_up: true")


@must_hold
def replica_learns_of_a_kick_behind_a_gap():
    """B has a replica without a user, which must say so too. In the control it has none."""
    kick_behind_a_gap(not CONTROL, False)


@must_hold
def server_learns_of_a_kick_beside_its_replica_s():
    """B's replica has a user too, who is kicked as well. In the control B has no replica."""
    kick_behind_a_gap(not CONTROL, False, replica_has_user=not CONTROL)


@must_hold
def server_learns_of_a_kick_behind_a_guest_s_leave():
    """What comes is the removal of another user of the Matrix server. In the control it is a message."""
    kick_behind_a_gap(False, False, guest_leaves=not CONTROL)


@must_hold
def server_learns_of_a_new_moderator_s_kick_behind_a_gap():
    """The moderator's promotion is in the gap. In the control B has seen it."""
    kick_behind_a_gap(False, not CONTROL)


run([replica_learns_of_a_kick_behind_a_gap, server_learns_of_a_kick_beside_its_replica_s, server_learns_of_a_kick_behind_a_guest_s_leave,
     server_learns_of_a_new_moderator_s_kick_behind_a_gap], seconds=110)
