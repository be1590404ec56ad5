"""Accounts with new names, on a server that has once accepted a loss."""
import threading
import time
from urllib.parse import unquote

from lib import clients
from lib.clients import Person, accept_loss, bodies, homeserver, put_back, take_copy
from lib.federation import escape
from lib.gaps import Home, start_together
from lib.members import Front, Links
from lib.scenarios import (
    CONTROL,
    Background,
    eventually,
    must_hold,
    require,
    run,
    set_up,
)


@set_up()
def sam_and_nina():
    """Sam's server is a Synapse. Nina registers after her server's loss, which the control leaves out."""
    links = Links()
    home, server = Home(), homeserver("A", links=links)
    front = Front(links, server, home)
    start_together(home, server)
    sam = Person(home, "sam", register=False)
    sam.token = home.register("sam")
    if not CONTROL:
        take_copy(server)
        Person(server.start(), "lost").create()
        put_back(server)
        server.launch()
        accept_loss(server)
        server.kill()
        clients.TOKEN = "a-new-token-after-the-loss"
        server.flags.append(f"--set=client.registration_token={clients.TOKEN}")
        server.start()
    return sam, Person(server, "nina"), front


@must_hold
def new_name_s_sync_has_a_room_that_came_before_its_space():
    """Nina joins a space whose history is slow to come, and a small room for its members while that history is being fetched."""
    with set_up():
        sam, nina, front = sam_and_nina()
        space = sam.create(creation_content={"type": "m.space"})
        rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
        room = sam.create(name="Lounge", initial_state=[{"type": "m.room.join_rules", "content": rules}])
        may_come = threading.Event()
        front.meddle = lambda endpoint, _, forward: (unquote(endpoint) == space and may_come.wait(15), forward())[1]
        nina.sync()
        joining = Background(lambda: nina.ask("POST", f"join/{escape(space)}", {}, server_name=sam.server.name))
        while space not in nina.ok("GET", "joined_rooms")["joined_rooms"]:
            time.sleep(0.005)
        nina.join(room, sam.server)
        nina.sync()
        require(space not in nina.places, "the space's history has come too soon")
        may_come.set()
        joining.result()
        nina.await_event(room, sam.say(room, "welcome"))

    def check():
        nina.sync(1000)
        name, said = nina.believes(room, "m.room.name").get("name"), bodies(nina.timelines.get(room, []))
        require((name, said) == ("Lounge", ["welcome"]), f"her client has {len(nina.states.get(room, {}))} entries, the name {name} and the messages {said}")
    eventually(10, check)


run([new_name_s_sync_has_a_room_that_came_before_its_space], seconds=240)
