# A kick beside a ban lifted that ban

**How it showed.** Two moderators of one server banned and kicked a spammer at the same moment. Both got 200, and in about 19 of 20 pairs the user ended up unbanned. On a member, a kick lifted a ban that had been acknowledged before it began.

**Found by.** A model that tested the client API, and a model that checked a record of all clients against the promises.

**Cause.** A kick and an unban are the same event. The client API read the target's membership from the users' last mark, and the event was made in a later job, on top of the ban.

**Fix.** A draft carries a `Condition`. One pure function judges it by the entries that the new event cites, after the search for a retry, on residents and members alike. A plan's replacement keeps it. A member first waits for all that its witnesses have, before a kick, an unban or a change of profile. The two special paths for profiles are gone.

**Test.** `clients::writing::each_write_is_judged_by_what_it_cites_on_a_resident` and `…_on_a_member`, the table in `rooms/present/condition.rs`, and the scenarios `kick-beside-a-ban-does-not-lift-it` and `kick-beside-ban-lifts-nothing`.

**Cost.** On a member those three requests wait for one more round of the feed. A kick and a ban that two servers make at the same time can still cross, as they can anywhere in Matrix.
