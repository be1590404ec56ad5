# A kicked or banned server read all later messages of a knock room

**How it showed.** The server knocked, and withdrew the knock by a leave whose `prev_events` were from when it was joined and
whose `auth_events` cited the knock. `/event` and `/backfill` then gave it everything up to the knock. After a ban it did the same
with a second user, whose invite and join were backdated. So could a server that had never been in a room which once was public.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A removed server may read the event that replaced its last join, with all its ancestors. The server could write that
event itself, and choose its ancestors.

**Fix.** Unless a server in the room has written the removal, ancestors count only by `prev_events`, and nothing is given that
leads to further accepted events by `auth_events`. And `present/late_removals.rs` does not count a leave of the server's own that
passes over an earlier removal, which then stands in for it. A first fix checked `auth_events` only for servers with an earlier
removal, and a stranger got round it. A second checked them for every removal, so that one odd event of a member hid all later
kicks from their targets. Storing the readable set when the server loses its place was considered and dropped: a resident that
joins or is refilled later gets the attack together with the ban, and would store the wide set.

**Test.** `reading::a_kicked_server_s_backdated_leave_that_cites_its_knock_opens_nothing`,
`a_backdated_join_and_a_leave_that_cites_later_power_levels_open_nothing`,
`a_stranger_s_backdated_join_that_cites_its_knock_opens_nothing`,
`a_second_user_that_was_never_let_in_opens_nothing_by_leaving_on_the_present` and
`odd_auth_events_of_a_member_keep_no_other_server_from_reading_its_removal`.

**Cost.** The first read of a server that has left passes through the room three times. An honest leave that is concurrent with a
kick of another user of its server lets that server read only up to the kick. A member that keeps citing unmerged events can keep
a server from reading back its own leave, or a kick by a server that has gone since.
