# An invite that Synapse gave redacted stopped a room for good

**How it showed.** In a Synapse room under `joined` or `invited` history visibility, somebody was invited between our `make_join` and our `send_join`, or while our user was out. Every later event waited for that invite, and so did our user's return.

**Found by.** A tester of the clients and connectors.

**Cause.** Synapse redacts in `backfill` and `event` all that happened while we were not in, and an invite or power levels count only whole. Only a first join took such events from `state`, and only from the state at that join.

**Fix.** A return reads the state at its join too. And whenever a missing event comes too redacted, the server reads the state before an event that waits for it. It prefers one that the same server has delivered, since any member can leave others waiting.
As ever, it takes only events that are cited by hash and validly signed.

**Test.** `plain::an_invite_that_a_backfill_redacts_does_not_stop_a_resident` and `…_a_return`.

**Cost.** A whole state is read, and the room asks no Matrix server for other ancestors meanwhile. After a read in vain, that server's state is left alone for 15 seconds. Synapse has no way to give an event whole that is in no state and no auth chain.
