"""A member's acknowledged event under two faults."""
import json
import time

from lib.federation import start_all
from lib.members import Front, Room
from lib.scenarios import CONTROL, require, run, within


def acknowledged_event_outlives_a_lost_witness_and_a_kick():
    """W2, cut off from the residents, alone saves the message and is lost. The member's only user was kicked meanwhile."""
    room = Room()
    member, lost = room.let_in(), room.witnesses[1]
    room.links.cut_off(lost, member)
    time.sleep(0.5)
    if (reply := room.try_to_say(member, "precious")).status != 200:
        return f"refused: {reply}"
    CONTROL or room.admin.set_membership(room.id, member.user, "leave")
    time.sleep(1)
    lost.wipe()
    room.links.heal()
    require(within(100, lambda: room.copies_of(room.admin, "precious")), f"200, and no resident has it: {room.standing(member)}")


def one_lying_witness_and_one_lost_disk():
    """A witness says that it has saved a member's message and drops it, and the member loses its disk. The message must reach the room."""
    room = Room()
    member, replica = room.newcomer(), room.newcomer()
    member.name_as("replica", [replica]), replica.name_as("replica", [member])
    fronts = [Front(room.links, member, it) for it in room.witnesses]
    start_all([member, replica])
    room.let_in(member)
    liar = []
    def meddle(number):
        def answer(endpoint, body, _):
            if endpoint == "deliver" and not CONTROL and (liar.append(number) or liar[0] == number):
                return 200, json.dumps({"saved": len(json.loads(body)["events"])}).encode()
        return answer
    for number, front in enumerate(fronts):
        front.meddle = meddle(number)
    if (reply := room.try_to_say(member, "precious")).status != 200:
        return f"refused: {reply}"
    time.sleep(2)
    member.wipe()
    require(within(20, lambda: room.copies_of(room.admin, "precious")), f"200 with copies {reply.json['copies']}; one witness lied, one disk lost, the event is gone")


run([acknowledged_event_outlives_a_lost_witness_and_a_kick, one_lying_witness_and_one_lost_disk], seconds=200)
