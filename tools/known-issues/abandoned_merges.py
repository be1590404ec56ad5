"""Merges that a server has fetched, and that their deliverer no longer offers."""
import json
import time

from lib.federation import Server
from lib.hostile import Hostile, event_id
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up

DELIVERER_GONE_SECONDS = 8


@must_hold
def abandoned_merges_are_dropped_if_their_deliverer_brings_the_far_parent():
    """A member has a server fetch 2,200 merges that all lack one far parent, so that no limit counts their work. It goes away, and later
    brings only that parent. The server must drop the merges, since nobody offers them any more. In the control the operator posts the parent."""
    server, ancient, member = Server("S"), Hostile(), Hostile()
    server.flags.append("--set=limits.ancient_entries=20")
    member.agent = "Synapse"
    with set_up():
        room = server.start().create()
        first, auth = ancient.become_member(server, room)
        far = ancient.message(room, [first], auth)
        for number in range(1100):
            server.send(room, "org.example.entry", {}, state_key=str(number))
        last, auth = member.become_member(server, room)
        events = []
        for number in range(2201):
            events.append(member.event(room, "m.room.message", {}, [last] + [event_id(far)] * (number < 2200), auth, depth=2000 + number))
            last = event_id(events[-1])
        places = {event_id(event): place for place, event in enumerate(events)}

        def offer(path, request):
            if "/get_missing_events/" not in path:
                return None
            asked = json.loads(request)
            end = min(places.get(it, len(events)) for it in asked["latest_events"])
            return {"events": events[max(0, end - asked["limit"]):end]}

        def missing():
            return server.state(room, last).json.get("missing")
        member.answer = offer
        member.push(server, events[-1:])
        eventually(60, lambda: require(missing() == [event_id(far)], f"the merges were not fetched: {missing()}"))
        member.answer = lambda *_: None
        time.sleep(DELIVERER_GONE_SECONDS)
        server.post([json.dumps(far).encode()]) if CONTROL else member.push(server, [far])
        eventually(60, lambda: require(server.state(room, last).status == 200 or set(missing() or ()) - {event_id(far)}, "the merges still wait"))
    require(server.state(room, last).status != 200, "all 2,200 merges were worked out")


run([abandoned_merges_are_dropped_if_their_deliverer_brings_the_far_parent], seconds=240)
