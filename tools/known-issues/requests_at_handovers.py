"""Requests that a member has not finished when it becomes a resident."""
import signal
import time

from lib.federation import in_room, patiently, require_alike
from lib.joins import NotarisedRoom, try_send
from lib.members import Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


def has_handed_over(server, room):
    return (it := server.state(room.id)).status == 200 and "member" not in it.json


@must_hold
def equal_request_continues_while_the_member_hands_over():
    """The room's notaries hang. A member's message without a txn_id is refused, and the refusal names its event. The client repeats it after
    each refusal, while the member becomes a resident by itself. The room must have it once. In the control the client waits for that step."""
    room = NotarisedRoom()
    with set_up():
        member = room.let_in()
        member.say(room.id)
        for notary in room.witnesses:
            notary.process.send_signal(signal.SIGSTOP)
        first = try_send(member, room.id, {"body": "once"})
        require(first.status == 503 and b'"event_id"' in first.body, f"the first request gets {first}")
        if CONTROL:
            require(within(80, lambda: has_handed_over(member, room)), "it does not become a resident")
        last = patiently(90, lambda: try_send(member, room.id, {"body": "once"}))
        require(last.status == 200 and has_handed_over(member, room), f"the last retry gets {last}")
    time.sleep(3)
    copies = room.others[0].call(in_room(room.id, "timeline?limit=50")).body.count(b'"once"')
    require(last.json["event_id"] == first.json["event_id"], f"the retry makes a second event, and the room shows {copies}")


@must_hold
def retry_is_answered_after_a_handover_and_a_restart():
    """A member is cut off. Its message is refused with 503, and its user is muted meanwhile. It reaches one resident, becomes a resident itself,
    and restarts. The mute is lifted. The retry under that txn_id must get 200, or 403 with the event's ID. The control has no restart."""
    room = Room()
    with set_up():
        member = room.let_in()
        member.say(room.id, txn_id="first")
        room.links.cut_off(member)
        first = try_send(member, room.id, {"body": "once"}, txn_id="a")
        require(first.status == 503 and b'"event_id"' in first.body, f"the first request gets {first}")
        room.set_levels(events_default=50)
        room.settle()
        room.links.heal()
        room.links.separate([member], room.witnesses)
        member.join(room.id, room.others, "resident")
        require(within(60, lambda: has_handed_over(member, room)), "it does not become a resident")
        if not CONTROL:
            member.kill()
            member.start()
        room.links.heal()
        room.await_shown(member, room.set_levels(events_default=0))
    retry = patiently(30, lambda: try_send(member, room.id, {"body": "once"}, txn_id="a"))
    require(retry.status in (200, 403), f"the retry gets {retry}")


@must_hold
def acknowledged_transaction_is_not_refused_after_a_handover_and_a_new_join():
    """A member's message is refused with 503. The member becomes a resident, and the retry gets 200. Its user leaves, and joins again.
    A further retry must not be told that the event was refused. In the control the server restarts before the leave."""
    room = Room()
    with set_up():
        member = room.let_in()
        member.say(room.id, txn_id="first")
        room.links.separate([member], room.witnesses)
        first = try_send(member, room.id, {"body": "once"}, txn_id="a")
        require(first.status == 503 and b'"event_id"' in first.body, f"the first request gets {first}")
        member.join(room.id, room.others, "resident")
        require(within(60, lambda: has_handed_over(member, room)), "it does not become a resident")
        room.links.heal()
        room.await_shown(room.admin, event := member.say(room.id, "once", txn_id="a", patience=30))
        if CONTROL:
            member.kill()
            member.start()
        require_alike(room.residents, room.id, member.set_membership(room.id, member.user, "leave"))
        member.settle_in(room.id, room.others)
    retry = patiently(20, lambda: try_send(member, room.id, {"body": "once"}, txn_id="a"))
    require(retry.status == 200 and retry.json["event_id"] == event, f"the retry gets {retry}")


run([equal_request_continues_while_the_member_hands_over, retry_is_answered_after_a_handover_and_a_restart,
     acknowledged_transaction_is_not_refused_after_a_handover_and_a_new_join], seconds=300)
