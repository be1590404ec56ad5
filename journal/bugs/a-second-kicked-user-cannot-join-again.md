# A second user who was kicked behind a gap cannot join again

**How it shows.** Synapse kicks two users of a server while that is down. The one who did not bring the room gets 503 for each join, even with `via`.

**Found by.** A model that attacked the fix.

**Cause.** `lapsed_join` looks at refusing servers only for the user of the join's record. Another user's join is sent into our own copy, which refuses sends.

**Fix.** None. Letting the record lapse for any user would let one refusing server replace it.

**Test.** The scenario `second-user-kicked-during-an-outage-can-join-again`, which is expected to fail.

**Cost.** That user stays out. By reading, that ends once the first user has joined again.
