"""A resident is removed by somebody who has got that power behind a gap."""
from lib.federation import API, BUSY, Server
from lib.gaps import Home, await_event, await_state, start_together
from lib.joins import try_send
from lib.scenarios import CONTROL, require, run, set_up, stated_limit, within


@stated_limit
def resident_that_a_new_moderator_has_removed_behind_a_gap_acknowledges_nothing():
    """A has not chosen the Synapse S, whose user has no power. Behind a gap the room's administrator, on another Synapse, promotes that
    user, who kicks A's only one. That other Synapse goes down. A message must be refused, or arrive. In the control nobody is kicked."""
    home, other, server = Home(), Home("T"), Server("A")
    with set_up():
        start_together(home, other, server)
        room, guest = server.create(), f"@guest:{server.name}"
        server.send(room, "m.room.power_levels", {"users": {other.user: 100}}, state_key="")
        other.join(room, server), home.join(room, server)
        await_state(server, room, home.tell(room))
        server.set_membership(room, guest, "join")
        left = server.set_membership(room, server.user, "leave")
        await_event(home, left), await_event(other, left)
        if not CONTROL:
            server.kill()
            await_event(home, other.send(room, "m.room.power_levels", {"users": {other.user: 100, home.user: 50}}, ""))
            other.kill()
            home.do(room, "kick", user_id=guest), home.tell(room)
            home.stop()  # which empties its queue, as a long outage does
            home.start(), server.start()
            require(within(60, lambda: server.ok("the status", f"{API}/status").json["rooms"][0]["refused_by"]), "Synapse does not refuse A")
    if (reply := try_send(server, room, {"body": "hello"}, sender=guest)).status not in BUSY:
        is_shown = lambda: reply.json["event_id"] in [it["event_id"] for it in home.in_room(home.token, room, "GET", "messages?dir=b")["chunk"]]
        require(within(20, is_shown), "A has acknowledged a message that nobody on Synapse sees")


run([resident_that_a_new_moderator_has_removed_behind_a_gap_acknowledges_nothing], seconds=240)
