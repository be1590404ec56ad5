"""What Synapse's merge would undo if a dropped message were carried across a gap that it has purged."""
from lib.federation import BUSY, escape
from lib.gaps import Home, await_state, make_gap, start_together
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


def membership(home, room, user):
    reply = home.ask("GET", f"/rooms/{escape(room)}/state/{MEMBER}/{escape(user)}")
    return reply.json["membership"] if reply.status == 200 else None


def require_kept(server, home, room, user, wanted):
    """A's user speaks. Whether or not that is refused or arrives, the user's membership on Synapse must stay."""
    with set_up():
        require(membership(home, room, user) == wanted, "Synapse lacks the membership")
    reply = server.try_to_say(room)
    has_arrived = reply.status not in BUSY and within(40, lambda: home.has(reply.json["event_id"]))
    within(3, lambda: membership(home, room, user) != wanted)
    home.tell(room)
    require((found := membership(home, room, user)) == wanted, f"after A's message, the membership on Synapse is {found}, and no longer {wanted}")
    return f"the message got {reply.status}, arrived: {has_arrived}"


@must_hold
def message_behind_a_gap_undoes_no_join():
    """While A is down, a user joins, the room's only administrator on Synapse makes it invite-only, and Synapse purges that.
    A's user then speaks. In the control the room stays public."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        server.send(room := server.create(), LEVELS, {"users": {home.user: 100}}, state_key="")
        home.join(room, server)
        await_state(server, room, home.tell(room))
        token = home.register("newcomer")
        make_gap(home, room, [server], lambda: (
            home.join(room, server, token), CONTROL or home.send(room, "m.room.join_rules", {"join_rule": "invite"}, "")))
    return require_kept(server, home, room, f"@newcomer:{home.name}", "join")


@must_hold
def message_behind_a_gap_lifts_no_ban_of_a_moderator_who_is_back():
    """Within the gap a moderator bans a troll, is kicked, and joins again. In the control it is not kicked."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        token, moderator, troll = home.register("moderator"), f"@moderator:{home.name}", f"@troll:{home.name}"
        server.send(room := server.create(), LEVELS, {"users": {home.user: 100, moderator: 50}}, state_key="")
        for it in home.token, token, home.register("troll"):
            home.join(room, server, it)
        await_state(server, room, home.tell(room))
        make_gap(home, room, [server], lambda: (
            home.do(room, "ban", token, user_id=troll), CONTROL or (home.do(room, "kick", user_id=moderator), home.join(room, server, token))))
    return require_kept(server, home, room, troll, "ban")


@must_hold
def message_behind_a_plain_server_s_gap_lifts_no_ban():
    """The administrator and the moderator are on another Synapse, T. Within the gap the moderator bans a troll and is kicked, and T goes
    down. A comes back, and hears only S, whose users have no power. In the control the moderator stays."""
    home, staff, server = Home(), Home("T"), Operated("A")
    with set_up():
        start_together(home, staff, server)
        token, moderator, troll = staff.register("moderator"), f"@moderator:{staff.name}", f"@troll:{home.name}"
        server.send(room := server.create(), LEVELS, {"users": {staff.user: 100, moderator: 50}}, state_key="")
        for it, user in (home, None), (home, home.register("troll")), (staff, None), (staff, token):
            it.join(room, server, user)
        await_state(server, room, last := staff.tell(room))
        require(within(30, lambda: home.has(last)), "S lacks T's message")

        def meanwhile():
            first = home.tell(room)
            require(within(30, lambda: staff.has(first)), "T lacks S's message")
            staff.do(room, "ban", token, user_id=troll)
            CONTROL or staff.do(room, "kick", user_id=moderator)
            last = staff.tell(room)
            require(within(30, lambda: home.has(last)), "S lacks T's message")
            staff.kill()
        make_gap(home, room, [server], meanwhile)
    return require_kept(server, home, room, troll, "ban")


@must_hold
def message_behind_a_gap_undoes_no_invite():
    """Within the gap a plain user invites a friend, and is kicked. In the control nobody is kicked."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        token, friend = home.register("plain"), f"@friend:{home.name}"
        home.register("friend")
        server.send(room := server.create(), LEVELS, {"users": {home.user: 100, f"@moderator:{home.name}": 50}, "invite": 0}, state_key="")
        for it in home.token, token:
            home.join(room, server, it)
        await_state(server, room, home.tell(room))
        make_gap(home, room, [server], lambda: (
            home.do(room, "invite", token, user_id=friend), CONTROL or home.do(room, "kick", user_id=f"@plain:{home.name}")))
    return require_kept(server, home, room, friend, "invite")


run([message_behind_a_gap_undoes_no_join,
     message_behind_a_gap_lifts_no_ban_of_a_moderator_who_is_back,
     message_behind_a_plain_server_s_gap_lifts_no_ban,
     message_behind_a_gap_undoes_no_invite], seconds=240)
