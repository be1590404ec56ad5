# A Synapse whose user was banned during its join was never told

**How it showed.** A bot banned a joining Synapse's only user at once. In one run of four, Synapse went on showing that user as joined.

**Found by.** A tester of [the fix](ignored-events-held-up-a-follower-s-queue.md) that caused it.

**Cause.** Synapse ignored the ban, and its queue was dropped before the repeat, since it was out of the room. A restart lost the repeat too.

**Fix.** A follower is kept while a repeat is due, and its saved place stays before the ignored events.

**Test.** `matrix_servers::a_matrix_server_that_is_banned_while_it_is_joining_is_told_afterwards`.

**Cost.** None.
