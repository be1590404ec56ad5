"""A member that becomes a resident."""
import time

from lib.federation import require_alike
from lib.members import Front, Room
from lib.scenarios import CONTROL, eventually, require, run, set_up, throughout

SPREADING = ("heads", "extremities", "log", "packed", "gossip", "waiting", "offer", "overlooked", "feed")
BUSY = 503, b'{"errcode":"M_UNKNOWN","error":"busy"}'


def new_resident_denies_no_event_that_it_has_resolved():
    """A member gives the state at an event that only its witnesses have. Then it fetches the room from its feeder, which is cut off from
    them. It must not deny that event afterwards. In the control the feeder has the event."""
    room = Room()
    member, feeder = room.newcomer(), room.others[0]
    fronts = [Front(room.links, member, witness) for witness in room.witnesses]
    room.let_in(member)
    with set_up():
        room.settle()
        time.sleep(2)  # for the feed to bring that
        for front in fronts:
            front.meddle = lambda endpoint, *_: BUSY if endpoint in SPREADING or endpoint.startswith(("$", "%24")) else None
        room.links.separate([] if CONTROL else [feeder], room.witnesses)
        room.links.broken |= {(witness.port, member.port) for witness in room.witnesses}
        time.sleep(1)
        event = room.admin.say(room.id)
        require_alike(room.residents if CONTROL else room.witnesses, room.id, event)
        eventually(10, lambda: member.state_hash(room.id, event))
    member.join(room.id, [feeder], "resident")
    throughout(10, lambda: require((reply := member.state(room.id, event)).status != 404, f"it answers {reply}"))


run([new_resident_denies_no_event_that_it_has_resolved], seconds=120)
