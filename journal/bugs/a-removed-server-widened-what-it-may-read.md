# A kicked or banned server read all later messages of a knock room

**How it showed.** The server knocked, and withdrew the knock by a leave whose `prev_events` were from when it was joined and
whose `auth_events` cited the knock. `/event` and `/backfill` then gave it everything up to the knock. After a ban it did the same
with a second user, whose invite and join were backdated. So could a server that had never been in a room which once was public.

**Cause.** A removed server may read the event that replaced its last join, with all its ancestors. The server could write that
event itself, and choose its ancestors.

**Fix.** Ancestors count only by `prev_events`, and nothing is given that leads beyond those by `auth_events`. And
`present/late_removals.rs` passes over a leave of the server's own that passes over an earlier removal, which then stands in for
it. A first fix checked `auth_events` only for servers with an earlier removal, and a stranger got round it. Storing the readable
set when the server loses its place was considered and dropped: a resident that joins or is refilled later gets the attack
together with the ban, and would store the wide set.

**Test.** `reading::a_kicked_server_s_backdated_leave_that_cites_its_knock_opens_nothing`,
`a_backdated_join_and_a_leave_that_cites_later_power_levels_open_nothing`,
`a_stranger_s_backdated_join_that_cites_its_knock_opens_nothing` and
`a_second_user_that_was_never_let_in_opens_nothing_by_leaving_on_the_present`.

**Cost.** A removed server's first read passes through the room twice. An honest leave that is concurrent with a kick of another
user of its server lets that server read only up to the kick. A server cannot read a kick that descends from an event which cites
something that the kick has not merged: it is still told that it is out.
