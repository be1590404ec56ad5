"""What an assumption that the operator makes by hand does with a message from behind its gap."""
from lib.gaps import (
    Home,
    await_event,
    await_state,
    cross_by_hand,
    make_gap,
    start_together,
)
from lib.operating import Operated
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def crossing_by_hand_after_a_message_undoes_no_invite():
    """Within a gap a plain user invites a friend, and is kicked. A's user speaks while Synapse is down, so that nothing shows the gap.
    A's operator then crosses it. The invite must stay. In the control nobody is kicked, and the message must arrive."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        token, friend = home.register("plain"), f"@friend:{home.name}"
        home.register("friend")
        server.send(room := server.create(), "m.room.power_levels", {"users": {home.user: 50}, "invite": 0}, state_key="")
        for it in home.token, token:
            home.join(room, server, it)
        await_state(server, room, home.tell(room))
        server.kill()
        kept = make_gap(home, room, [], lambda: (
            home.do(room, "invite", token, user_id=friend), CONTROL or home.do(room, "kick", user_id=f"@plain:{home.name}")))
        home.stop()
        server.start()
        said = server.say(room, patience=60)
        last = home.start().tell(room)
        require(within(60, lambda: server.state(room, last).status == 409), "A does not get the newest event")
        cross_by_hand(server, room, home, kept)
        await_event(home, server.say(room, patience=30))
    is_gone = lambda: home.tell(room) and ("m.room.member", friend) not in home.entries(room)
    require(not within(15, is_gone), "the invite is undone on Synapse")
    CONTROL and await_event(home, said, 90)


run([crossing_by_hand_after_a_message_undoes_no_invite], seconds=240)
