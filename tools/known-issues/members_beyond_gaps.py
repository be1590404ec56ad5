"""A member whose witness has crossed a gap."""
from lib.clients import become_member
from lib.gaps import (
    Home,
    await_event,
    await_state,
    cross_by_hand,
    make_gap,
    start_together,
)
from lib.operating import Operated
from lib.scenarios import CONTROL, require, run, set_up, within

LEVELS = "m.room.power_levels"


def member_speaks_again_beyond_a_gap():
    """Within a gap a user joins and the room is closed. The witness and the feeder cross it. Only then does the member's user speak.
    In the control the room stays public."""
    home, witness = Home(), Operated("W")
    feeder, member = Operated("F", [witness]), Operated("M", [witness], [witness])
    with set_up():
        start_together(home, witness, feeder, member)
        witness.send(room := witness.create(), LEVELS, {"users": {home.user: 100}}, state_key="")
        feeder.settle_in(room, [witness])
        become_member(member, room, feeder)
        home.join(room, witness)
        await_state(witness, room, home.tell(room))
        await_event(home, member.say(room))
        token = home.register("newcomer")
        kept = make_gap(home, room, [witness, feeder], lambda: (
            home.join(room, witness, token), CONTROL or home.send(room, "m.room.join_rules", {"join_rule": "invite"}, "")))
        for server in witness, feeder:
            cross_by_hand(server, room, home, kept)
        await_event(home, witness.say(room))
    replies = []
    is_taken = within(20, lambda: replies.append(member.try_to_say(room)) or replies[-1].status == 200)
    leave = is_taken or member.call(f"/_roomstate/v1/rooms/{room}/membership", {"sender": member.user, "user_id": member.user, "membership": "leave"})
    require(is_taken, f"{len(replies)} messages are refused, with {list(dict.fromkeys(map(str, replies)))}. A leave gets {leave}")
    await_event(home, replies[-1].json["event_id"])
    home.tell(room)
    require(("m.room.member", f"@newcomer:{home.name}") in home.entries(room), "the message has undone a join on Synapse")


run([member_speaks_again_beyond_a_gap], seconds=240)
