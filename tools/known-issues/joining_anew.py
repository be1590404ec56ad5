"""What a server forgets while it joins anew."""
import time

from lib.federation import Server, require_alike
from lib.joins import (
    join_as,
    join_status,
    name_witnesses,
    start_unready,
    try_send,
    user_of,
)
from lib.members import Room
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within


@set_up()
def stand_in_of(room):
    """A server that has asked to be a member, and has become a resident because its witness lacks the room."""
    server = room.newcomer()
    name_witnesses(server, [Server("W4").start()])
    join = server.start().join(room.id, room.others, "verified")
    require(join.reached("verified"), f"the join: {join}")
    require(within(45, lambda: join_status(server, room.id).get("stage") == "resident"), "it does not become a resident")
    return server


@must_hold
def stand_in_keeps_its_second_disk_while_a_user_joins_again():
    """A server that was meant to be a member has two users, and the first leaves. Cut off, that one tries to join again,
    and meanwhile the second sends a message. Then the disk is lost. If the message was acknowledged, the room must have it.
    In the control nobody tries to join."""
    room = Room()
    server = stand_in_of(room)
    second = user_of(server, "second")
    with set_up():
        server.set_membership(room.id, second, "join")
        require_alike(room.residents, room.id, server.set_membership(room.id, server.user, "leave"))
        require(within(20, lambda: join_status(server, room.id).get("withdrawn") == "left"), "the leave is not noticed")
        room.links.cut_off(server)
        time.sleep(1)
        if not CONTROL:
            Background(lambda: [join_as(server, room.id, server.user, room.others) for _ in range(100)])
        time.sleep(1)
    if (sent := try_send(server, room.id, {"body": "hello"}, sender=second, txn_id="a")).status != 200:
        return f"the send gets {sent}"
    with set_up():
        server.wipe()
        room.links.heal()
        start_unready(server)
        require(within(30, lambda: server.join(room.id, room.others).reached("verified")), "it cannot join again")
    is_there = within(15, lambda: room.admin.state(room.id, sent.json["event_id"]).status == 200)
    require(is_there, "the message was acknowledged while no other server was in reach, and no server has it")


@must_hold
def undone_join_gives_no_old_present_while_it_is_made_anew():
    """A resident's join loses to a concurrent join rule, so it is told nothing more, and answers 503 about the present. The
    room gets a new topic. While the user tries to join again through a silent contact, the old state must not pass for the
    present. In the control nobody tries to join."""
    room = Room()
    server = room.newcomer()
    with set_up():
        name_witnesses(server, [])
        server.start().settle_in(other := room.admin.create(), [room.admin])  # so that its key is notarised
        room.others[0].settle_in(other, [room.admin])
        room.links.cut_off(server, *room.others)
        time.sleep(1)
        room.admin.send(room.id, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        server.settle_in(room.id, room.others)
        room.links.heal()
        is_undone = lambda: join_status(server, room.id).get("withdrawn") == "resolved_away"
        require(within(50, is_undone), f"the join is not undone: {join_status(server, room.id)}")
        time.sleep(3)
        room.admin.send(room.id, "m.room.topic", {"topic": "new"}, state_key="")
        require(server.state(room.id).status == 503, "it gives the present anyway")
        room.links.cut_off(server)
        if not CONTROL:
            Background(lambda: [join_as(server, room.id, server.user, room.others) for _ in range(100)])
    reply = within(8, lambda: (it := server.state(room.id)).status == 200 and it)
    require(not reply, f"it gives its old state as the present, with caught_up: {reply and reply.json['caught_up']}")


@must_hold
def stand_in_stays_one_after_a_join_without_until():
    """The user of a server that was meant to be a member leaves, and joins again without `until`, as every Matrix client does.
    Nobody has asked for `until: resident`, so when cut off it must still acknowledge nothing. In the control the user stays."""
    room = Room()
    server = stand_in_of(room)
    with set_up():
        if not CONTROL:
            require_alike(room.residents, room.id, server.set_membership(room.id, server.user, "leave"))
            time.sleep(3)
        require(within(40, lambda: join_as(server, room.id, server.user, room.others, None).status == 200), "it cannot join again")
        require_alike(room.residents, room.id, server.say(room.id))
        room.links.cut_off(server)
        time.sleep(1)
    sent = try_send(server, room.id, {"body": "hello"}, txn_id="a")
    require(sent.status != 200, "it acknowledges a message that only its own disk has")


run([stand_in_stays_one_after_a_join_without_until,
     stand_in_keeps_its_second_disk_while_a_user_joins_again, undone_join_gives_no_old_present_while_it_is_made_anew])
