"""The Synapse module at a gap that its witnesses lack."""
from lib.federation import Server, escape, require_alike
from lib.module import MEMBER, Front, Home, is_partial, merge_behind_gap, start_homes
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


@must_hold
def module_takes_no_unsigned_state_at_a_gap():
    """While the members are fetched, a merge arrives whose one parent lies in a gap, after a ban. The witness never gets that parent, and the
    contact then leaves the ban out of the state there. The room must keep the ban, or stay partial. In the control the contact is honest."""
    witness = Server("W")
    origin, ours = Home("origin"), Home("ours", {"mode": "on", "witnesses": [witness.name], "unverifiable": "refuse"})
    to_origin, to_ours, to_witness = map(Front, (origin, ours, witness))
    witness.start(), start_homes(origin, ours)
    with set_up():
        (troll := origin.user("troll")).join(room := origin.admin.create())
        joined = origin.admin.get(room, MEMBER, troll.id)["event_id"]
        witness.settle_in(room, [origin], 60)
        require_alike([witness], room, parent := origin.admin.say(room))
        to_origin.held.add(f"event_id={escape(parent)}")  # as slow as a large room's state
        ours.admin.join(room, origin)
        require_alike([witness], room, hello := ours.admin.say(room))
        origin.admin.awaits(room, hello)
        for front in to_origin, to_ours:
            front.failed.add(f'origin="{witness.name}"')
        to_witness.failed.add("/send/"), to_ours.failed.add("/send/")
        ban = origin.admin.set(room, MEMBER, {"membership": "ban"}, troll.id)
        origin.admin.say(room)
        merge_behind_gap(origin, ours, to_ours, room)
    if not CONTROL:
        to_origin.rewrite = lambda path, body: body.replace(ban.encode(), joined.encode()) if "/state_ids/" in path else body
    to_origin.held.clear()
    if within(75, lambda: not is_partial(ours, room)):
        found = ours.rows("SELECT membership FROM current_state_events WHERE state_key = ?", troll.id)
        require(found == [("ban",)], f"the room is whole, and the banned user is {found}")


run([module_takes_no_unsigned_state_at_a_gap], seconds=300)
