"""What members send and are sent."""
import json
import time

from lib.federation import in_room, require_alike
from lib.members import Room
from lib.scenarios import CONTROL, Background, require, run, set_up


def overlapping_retries_of_a_join_make_one_event():
    """A member's second user joins a restricted room, which a resident must vouch for. The request comes three times at once, under one
    transaction ID, and must make one event. In the control each waits for the answer to the last."""
    room = Room()
    member = room.let_in()
    user = f"@other:{member.name}"
    with set_up():
        space = room.admin.create()
        for server in [*room.residents[1:], member]:
            server.settle_in(space, [room.admin])
        require_alike(room.residents, space, member.set_membership(space, user, "join"))
        rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
        room.await_shown(member, room.admin.send(room.id, "m.room.join_rules", rules, state_key=""))
        time.sleep(3)

    def join():
        return member.call(in_room(room.id, "membership"), {"user_id": user, "sender": user, "membership": "join", "txn_id": "once"})
    replies = [join() for _ in range(3)] if CONTROL else [it.result() for it in [Background(join) for _ in range(3)]]
    time.sleep(3)
    joins = sum(json.loads(line).get("state_key") == user for line in room.admin.export(room.id).splitlines())
    require(joins == 1, f"the room has {joins} joins, and the answers were {[it.status for it in replies]}")


run([overlapping_retries_of_a_join_make_one_event], seconds=200)
