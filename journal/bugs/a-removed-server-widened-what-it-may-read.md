# A kicked or banned server read all later messages of a knock room

**How it showed.** The server knocked, and withdrew the knock by a leave whose `prev_events` were from when it was joined and
whose `auth_events` cited the knock. `/event` and `/backfill` then gave it everything up to the knock. After a ban it did the same
with a second user, whose invite and join were backdated.

**Cause.** A removed server may read the event that replaced its last join, with all its ancestors. The server could write that
event itself, and choose its ancestors.

**Fix.** `present/late_removals.rs` passes over a removal that is late: one of the server's own that passes over an earlier
removal, or any that reaches by `auth_events` beyond its `prev_events`. The earlier removal stands in for it. Storing the readable
set when the server loses its place was considered and dropped: a resident that joins or is refilled later gets the attack
together with the ban, and would store the wide set.

**Test.** `reading::a_kicked_server_s_backdated_leave_that_cites_its_knock_opens_nothing`,
`a_backdated_join_and_a_leave_that_cites_later_power_levels_open_nothing` and
`a_second_user_that_was_never_let_in_opens_nothing_by_leaving_on_the_present`.

**Cost.** The first request of a removed server that has had several removals walks the room back to the first of them. An honest
leave that is concurrent with a kick of another user of its server lets that server read only up to the kick.
