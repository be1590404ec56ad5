"""A removal that comes from a Matrix server behind a gap, which that server no longer fills."""
from lib.federation import Server, in_room, start_all
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, require, run, set_up, within


def kick_behind_a_gap(has_second_user, is_promoted_in_the_gap):
    """A Matrix server's moderator kicks B's user, and sends the kick without its parent."""
    with set_up():
        servers = maker, server = Server("A"), Server("B")
        start_all(servers)
        home, room = Hostile(), maker.create()
        home.agent = "Synapse/1"
        server.settle_in(room, [maker])
        second = f"@second:{server.name}"
        second_join = has_second_user and server.set_membership(room, second, "join")
        join, _ = home.become_member(maker, room)
        home.introduce(server, room)
        require(within(20, lambda: server.state_hash(room, join) and maker.state_hash(room, second_join or join)), "no sync")
        if is_promoted_in_the_gap:
            server.kill()
        head = levels = maker.send(room, "m.room.power_levels", {"users": {home.user: 50}}, state_key="")
        require(is_promoted_in_the_gap or within(20, lambda: server.state_hash(room, levels)), "no sync")
        entry = maker.ok("an entry", in_room(room, f"entry?type=m.room.member&state_key={server.user}&inline=false")).json["entry"]
        maker.kill()
        if is_promoted_in_the_gap:
            server.start()

        def kick(user, parent, its_join):
            return home.event(room, "m.room.member", {"membership": "leave"}, [parent], [levels, join, its_join], state_key=user)

        missed = kick(second, head, second_join) if has_second_user else home.message(room, [head], [levels, join])
        require(home.push(server, [kick(server.user, event_id(missed), entry)]), "the kick is refused")
    require(within(20, lambda: server.state(room).json.get("caught_up") is False), "B has no user left, and says caught_up: true")


def server_learns_of_two_kicks_behind_a_gap():
    """B has two users, and the first one's kick is in the gap. In the control it has one."""
    kick_behind_a_gap(not CONTROL, False)


def server_learns_of_a_new_moderator_s_kick_behind_a_gap():
    """The moderator's promotion is in the gap. In the control B has seen it."""
    kick_behind_a_gap(False, not CONTROL)


run([server_learns_of_two_kicks_behind_a_gap, server_learns_of_a_new_moderator_s_kick_behind_a_gap], seconds=110)
