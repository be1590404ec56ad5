"""A member on a room's notaries, which loses them for a while."""
import time

from lib.federation import require_alike
from lib.joins import NotarisedRoom, join_status, try_send
from lib.scenarios import (
    CONTROL,
    Background,
    must_hold,
    require,
    run,
    set_up,
    throughout,
)

OUTAGE_S = 0 if CONTROL else 42


@set_up()
def room_with_a_member():
    room = NotarisedRoom()
    member = room.let_in()
    member.say(room.id)
    room.await_calm(member)
    return room, member


def require_stays_a_member(room, member):
    room.await_shown(member, room.admin.say(room.id), 60)
    throughout(10, lambda: require((stage := join_status(member, room.id)["stage"]) == "verified", f"it has reached the stage {stage}"))
    require_alike([room.admin], room.id, member.say(room.id, patience=30))


@must_hold
def member_that_was_offline_for_forty_seconds_stays_a_member():
    """Only the member's own line fails, and its user tries to send meanwhile. It must not fetch the whole history for that.
    In the control the line is back at once."""
    room, member = room_with_a_member()
    room.links.cut_off(member)
    Background(try_send, member, room.id, {})
    time.sleep(OUTAGE_S)
    room.links.heal()
    require_stays_a_member(room, member)


@must_hold
def member_whose_notaries_were_down_for_forty_seconds_stays_a_member():
    """All notaries restart together, and take that long. In the control they are back at once."""
    room, member = room_with_a_member()
    for notary in room.witnesses:
        notary.kill()
    time.sleep(OUTAGE_S)
    for notary in room.witnesses:
        notary.launch()
    with set_up():
        for notary in room.witnesses:
            notary.require_ready()
    require_stays_a_member(room, member)


run([member_that_was_offline_for_forty_seconds_stays_a_member, member_whose_notaries_were_down_for_forty_seconds_stays_a_member], seconds=200)
