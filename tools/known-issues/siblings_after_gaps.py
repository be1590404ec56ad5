"""Messages that were sent at the same moment, right after a gap."""
from lib.gaps import await_event, await_state, scrollback, shared_room
from lib.hostile import event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up
from lib.tellers import Teller


@must_hold
def siblings_right_after_a_gap_are_shown():
    """While a resident is down, two messages cite the same parent, and Synapse purges all before them.
    In the control there is only one such message."""
    home, server, room = shared_room(patience=2)
    with set_up():
        join, reply = (other := Teller()).try_join(home, room)
        require(reply.status == 200, f"the other server's join gets {reply}")
        await_state(server, room, home.tell(room))
        server.kill()
        lost, auth = home.tell(room, "lost"), [event_id(join), home.entries(room)["m.room.power_levels", ""]]
        (depth,), = home.rows("select depth from events where event_id = ?", lost)
        siblings = [other.event(room, "m.room.message", {"body": str(it)}, [lost], auth, depth=depth + 1) for it in range(1 if CONTROL else 2)]
        require(other.push(home, siblings), "Synapse refuses the messages")
        kept = [event_id(it) for it in siblings]
        for event in kept:
            await_event(home, event)
        kept += [home.tell(room), home.tell(room)]
        home.purge(room, kept[0])
        home.stop()  # its caches still have the events
        home.start()
        await_state(server.start(), room, kept[-1])
    lacking = set(kept) - {it["event_id"] for it in scrollback(server, room)}
    require(not lacking, f"Synapse has kept {len(kept)} messages, and the resident does not show {len(lacking)} of them")


run([siblings_right_after_a_gap_are_shown])
