"""Old disks, copies, deletions and exports, in the variants that their fixes have left out."""

from lib.federation import API, escape
from lib.gaps import Home, await_event, await_state, start_together
from lib.operating import Operated
from lib.scenarios import (
    CONTROL,
    must_hold,
    require,
    run,
    set_up,
    within,
)

SILENCE = ["--set=limits.replica_silence_ms=4000"]


def delete(server, room):
    return server.ask("DELETE", f"{API}/rooms/{escape(room)}", None, 80)


@must_hold
def delivered_room_is_deleted_beside_a_synapse():
    """The only other server of a room is a Synapse, which is up and has all events. Our user has spoken last. The room must be
    deleted without force. In the control Synapse's user has spoken last."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        home.join(room := server.create(), server)
        await_event(home, server.say(room))
        CONTROL and await_state(server, room, home.tell(room))
    within(25, lambda: delete(server, room).status == 200) or require(False, f"the deletion gets {delete(server, room)}")


@must_hold
def deletion_after_a_move_destroys_nothing_that_is_owed_to_a_synapse():
    """A message is acknowledged while the room's Synapse is down. The server moves as events, Synapse returns, and the room is deleted
    without force. That must be refused, or the message arrive. In the control the server only restarts."""
    home, server = Home(), Operated("A")
    with set_up():
        start_together(home, server)
        home.join(room := server.create(), server)
        await_state(server, room, home.tell(room))
        home.kill()
        said = server.say(room)
        export, done = server.export_all()
        server.stop()
        require(CONTROL or done.returncode == server.import_all(export).returncode == 0, "the move fails")
        server.start(), home.start()
    if delete(server, room).status == 200:
        require(within(10, lambda: home.has(said)), "the room is deleted, and Synapse never gets an acknowledged message")


run([
    delivered_room_is_deleted_beside_a_synapse,
    deletion_after_a_move_destroys_nothing_that_is_owed_to_a_synapse,
], seconds=200)
