# While a user joined again, its server forgot the join that was in force

**How it showed.** A server that stands in for a member acknowledged a message on its own disk alone, and lost it. One whose join had been undone gave its old state as the present.

**Found by.** A model that tested the core.

**Cause.** A new join took the room's place in the list at the start of stage 1, when it has no record. Every reader took that for a room without a join.

**Fix.** `Joins::get` gives the join in force, which is the earlier one until the new one has passed stage 1. The few callers that mean the attempt ask for `latest`.

**Test.** The scenarios `stand-in-keeps-its-second-disk-while-a-user-joins-again` and `undone-join-gives-no-old-present-while-it-is-made-anew`.

**Cost.** None.
