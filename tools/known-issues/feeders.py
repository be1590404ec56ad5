"""What a hostile feeder can do to a member whose witnesses are honest."""
import time

from lib.federation import in_room
from lib.members import Front, Room
from lib.scenarios import CONTROL, require, run, set_up, within


def take_only_statements(room, feeder):
    """From now on the feeder gets no event, and still gets the witnesses' signatures."""
    for witness in room.witnesses:
        Front(room.links, feeder, witness).meddle = lambda endpoint, *_: None if endpoint == "statement" else (404, b"{}")
    room.links.separate([feeder], [server for server in room.residents if server is not feeder])
    time.sleep(0.5)  # for the open connections to break
    room.links.broken -= {(feeder.port, witness.port) for witness in room.witnesses}
    time.sleep(4)


def feeder_cannot_hold_back_a_lagging_message():
    """A message lags 1,100 events behind, and the room falls quiet. All witnesses get it, and the feeder does not take it. Within two
    minutes the member must show it. In the control the feeder takes it."""
    room = Room("F B")
    (feeder, sender), member = room.others, room.newcomer()
    room.links.separate([member], [sender])
    room.let_in(member)
    with set_up():
        room.links.cut_off(sender)
        room.await_shown(member, [room.admin.say(room.id) for _ in range(1100)][-1])
        late = sender.say(room.id)
        if not CONTROL:
            take_only_statements(room, feeder)
        require(room.standing(member)["feeder"] == feeder.name, "the member has moved to another feeder")
        room.links.cut_off()
        require(within(60, lambda: all(it.state(room.id, late).status == 200 for it in room.witnesses)), "a witness lacks the message")
    is_shown = within(120, lambda: late.encode() in member.call(in_room(room.id, "timeline?limit=50")).body)
    require(is_shown, f"two minutes after all its witnesses had the message, the member lacks it, and says {room.standing(member)}")


run([feeder_cannot_hold_back_a_lagging_message], seconds=235)
