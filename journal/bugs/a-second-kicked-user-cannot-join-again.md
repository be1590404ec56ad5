# A second user who was kicked behind a gap cannot join again

**How it showed.** Synapse kicked two users of a server while that was down. The one who had not brought the room got 503 for each join, even with `via`.

**Found by.** A model that attacked the fix.

**Cause.** `lapsed_join` looks at refusing servers only for the user of the join's record. Another user's join is sent into our own copy, which refuses sends.

**Fix.** Letting the record lapse for any user would let one refusing server replace it. So the record stays, and the join goes through the server that has shut us out, as with `via`. Its refusal is passed on.

**Test.** The scenario `second-user-kicked-during-an-outage-can-join-again`.

**Cost.** No other server is tried, even if the client names one.
