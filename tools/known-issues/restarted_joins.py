"""Clients' joins that a restart interrupts."""
import time

from lib.clients import Person, homeserver
from lib.federation import in_room, start_all
from lib.module import Front
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    within,
)


@must_hold
def name_reaches_rooms_whose_joins_were_restarted():
    """Mia's server crashes while it fetches six rooms that she has joined. She joins them again. In the control it does not crash."""
    with set_up():
        front, server = Front(home := homeserver("A")), homeserver("B")
        start_all([home, server])
        ada, mia = Person(home, "ada"), Person(server, "mia")
        rooms = [ada.create() for _ in range(6)]
        front.held |= {"/packed", "/log", "/chunk"}
        for room in rooms:
            Background(mia.join, room, home)
        require(within(30, lambda: all(server.call(in_room(it, "join")).json.get("stage") for it in rooms)), "the joins are not verified")
        time.sleep(1)
        if not CONTROL:
            server.kill(), server.start()
        time.sleep(4)
        front.held.clear()
        for room in rooms:
            mia.join(room, home), mia.say(room)
    nameless = lambda: sum("displayname" not in ada.ok_in(it, "GET", f"state/m.room.member/{mia.id}") for it in rooms)
    eventually(20, lambda: require(not nameless(), f"{nameless()} of 6 rooms lack her name"))


run([name_reaches_rooms_whose_joins_were_restarted])
