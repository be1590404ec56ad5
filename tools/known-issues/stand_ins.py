"""Servers that were meant to be members, and have had to become residents."""
import shutil

from lib.federation import Server, patiently, start_all
from lib.gaps import Home, start_together
from lib.joins import join_status, try_send
from lib.scenarios import CONTROL, Background, must_hold, require, run, set_up, within
from lib.synapse import Synapse


@must_hold
def member_that_joins_through_synapse_keeps_its_second_disk():
    """A server asks to be a member through a Synapse while its witness is down, and so becomes a resident. Later the witness and the Synapse
    are down while its user talks, and its disk is lost. If the message was acknowledged, the room must have it. In the control the
    witness is up during the join, which makes the server a resident too."""
    home, witness = Synapse(), Server("W")
    server = Server("M", witnesses=[witness])
    with set_up():
        start_all([witness, server])
        home.start()
        token = home.register("ann")
        room = home.call(token, "POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        witness.settle_in(room, [home], 60)
        if not CONTROL:
            witness.kill()
        Background(server.join, room, [home], "verified", 60)
        require(within(45, lambda: "stage" in join_status(server, room)), f"the join: {join_status(server, room)}")
        if not CONTROL:
            witness.start()
        require(within(45, lambda: join_status(server, room).get("stage") == "resident"), "it does not become a resident")
        said = server.say(room, patience=30)
        require(within(30, lambda: witness.state(room, said).status == 200), "the witness lacks the first message")
        witness.kill()
        home.stop()
    if (sent := patiently(8, lambda: try_send(server, room, {"body": "hello"}, txn_id="a"))).status != 200:
        return f"the send gets {sent}"
    with set_up():
        server.kill()
        shutil.rmtree(server.data)
        home.start()
        witness.start()
    is_there = within(10, lambda: witness.state(room, sent.json["event_id"]).status == 200)
    require(is_there, "the message was acknowledged while no other server was up, and no server has it")


@must_hold
def only_resident_beside_synapses_can_send():
    """A server asks to be a member of a room of two Synapses, of which one is dead. Its witness is up and does not hold the room, so it
    becomes the only resident. Its user must be able to talk. In the control it asks to be a resident."""
    with set_up():
        home, dead, witness = Home(), Home("T"), Server("W")
        start_together(home, dead, witness, server := Server("M", witnesses=[witness]))
        dead.join(room := home.create(), home)
        server.join(room, [home], "resident" if CONTROL else "verified", 60)
        require(within(45, lambda: join_status(server, room).get("stage") == "resident"), "it does not become a resident")
        dead.kill()
    sent = patiently(30, lambda: try_send(server, room, {"body": "hello"}, txn_id="a"))
    require(sent.status == 200, f"after 30 s the send gets {sent}")


run([member_that_joins_through_synapse_keeps_its_second_disk, only_resident_beside_synapses_can_send])
