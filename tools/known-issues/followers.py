"""A ban that a joining Matrix server has ignored is sent again although the resident's users go on talking."""
import json
import time

from lib.federation import Server
from lib.hostile import Hostile
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def server_banned_while_it_joins_is_told_in_a_busy_room():
    """Its only user is banned before it has stored the room. Then there are four messages a second. In the control there are none."""
    def answer(path, request):
        if "/v1/send/" in path:
            events = json.loads(request)["pdus"]
            (ignored if is_joining else taken).extend(it["content"].get("membership") for it in events)
            return {"pdus": {"$taken": {}} if events and not is_joining else {}}
    is_joining, ignored, taken = True, [], []
    with set_up():
        server, home = Server("A").start(), Hostile()
        home.agent, home.answer, room = "Synapse/1", answer, server.create()
        home.become_member(server, room)
        server.set_membership(room, home.user, "ban")
        require(within(10, lambda: "ban" in ignored), "nothing is sent")
    is_joining, deadline = False, time.monotonic() + 40
    while "ban" not in taken:
        require(time.monotonic() < deadline, "after 40 s it has not got its ban again")
        CONTROL or server.say(room)
        time.sleep(0.25)


run([server_banned_while_it_joins_is_told_in_a_busy_room], seconds=90)
