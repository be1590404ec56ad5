"""A member's event that its witnesses have saved, and whose receipts were lost."""
from lib.federation import patiently, require_alike
from lib.joins import try_send
from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up


@must_hold
def retry_after_a_crash_and_a_new_join_is_not_refused():
    """The witnesses save a message, but the member hears nothing, and is killed. After 1,200 messages its user is kicked. The member starts, and the user joins
    again at once. The room has the message, so its retry must not be refused. In the control the member has got the receipts."""
    room, is_deaf = Room(), []

    def meddle(endpoint, _, forward):
        if is_deaf:
            answer = forward() if endpoint == "deliver" else None
            return answer if CONTROL and answer else (503, b"")
    with set_up():
        member = room.newcomer()
        for resident in room.residents:
            Front(room.links, member, resident).meddle = meddle
        room.let_in(member)
        member.say(room.id, txn_id="first")
        room.await_calm(member)
        is_deaf.append(True)
        room.links.separate([member], room.others)
        first = try_send(member, room.id, {"body": "once"}, txn_id="a")
        require(first.status == (200 if CONTROL else 503), f"the first request gets {first}")
        member.kill()
        require_alike(room.residents, room.id, event := first.json["event_id"])
        for _ in range(1200):
            room.admin.say(room.id)
        require_alike(room.residents, room.id, room.admin.set_membership(room.id, member.user, "leave"))
        is_deaf.clear()
        room.links.heal()
        member.start()
        require((join := member.join(room.id, room.others)).reached("verified"), f"the join: {join}")
    retry = patiently(20, lambda: try_send(member, room.id, {"body": "once"}, txn_id="a"))
    require(retry.status == 200 and retry.json["event_id"] == event, f"the room has the message, and its retry gets {retry}")


run([retry_after_a_crash_and_a_new_join_is_not_refused], seconds=240)
