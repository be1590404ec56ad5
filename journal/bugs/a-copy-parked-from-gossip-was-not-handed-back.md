# A copy that a replica had parked from gossip first was never handed back

**How it showed.** A server acknowledged events whose key its replica lacked, each with a copy, and lost its disk. Once ready, it answered 404 for some of them.

**Found by.** A tester of the core.

**Cause.** A replica handed back only what had been posted or pushed to it. Where gossip had been quicker than the copy, the entry kept gossip as its source.
A replica's gossip also replaced the entry of a remote server's push, which was then no longer handed back.

**Fix.** As for waiting events, whatever a replica delivers counts as acknowledged. An acknowledged delivery replaces an entry that is not, and never the other way round.

**Test.** `sync_host::tests::a_parked_event_is_handed_back_whoever_else_delivers_it_before_or_after`, in `server`.

**Cost.** Replicas share the parked events that they have only gossiped to each other, too.
