"""A member in a room of Synapse's, in which its witnesses are the only other roomstate servers."""
from lib.clients import Person, homeserver
from lib.federation import escape, patiently
from lib.gaps import Home, await_state, start_together
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def member_hears_the_room_while_one_of_three_witnesses_is_down():
    """Two of three witnesses suffice, and one is down when a user joins. No notary has its key. The join succeeds, so the user
    must get the room's messages. In the control all three are up."""
    with set_up():
        home, witnesses = Home(), [homeserver(f"W{number}") for number in range(3)]
        server = homeserver("N", witnesses=witnesses, flags=["--set=witnesses.threshold=2"])
        start_together(home, server, *witnesses)
        room = home.create("12", room_alias_name="lobby")
        for it in witnesses:
            it.settle_in(room, [home])
        last = home.tell(room)
        for it in witnesses:
            await_state(it, room, last)
        ada = Person(server, "ada")
        CONTROL or witnesses[0].kill()
    reply = patiently(45, lambda: ada.ask("POST", f"join/{escape('#lobby:' + home.name)}", {}))
    require(reply.status == 200, f"the join gets {reply}")
    message = home.tell(room)
    require(within(25, lambda: ada.sees(room, message)), "the user has joined, and gets no message in 25 s")


run([member_hears_the_room_while_one_of_three_witnesses_is_down], seconds=120)
