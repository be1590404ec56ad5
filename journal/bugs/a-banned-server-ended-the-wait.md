# The banned server itself ended the wait of a restored server, and read on

**How it showed.** A server without replicas was restored from a backup that predated a ban. The banned server said that there was nothing new, and within 0.1 s was shown new messages.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The first resident to answer was enough, and the old state said who was a resident.

**Fix.** The room waits for all the servers that it asks, for 10 seconds at most. After a loss it also needs `threshold` of those of its witnesses that hold the room, however long that takes, and [the bans that it has noted](a-banned-server-outwaited-the-honest-ones.md).

**Test.** `catching_up::without_replicas_the_first_answer_does_not_end_a_start`, and the table in `protocol/src/readiness.rs`.

**Cost.** Up to 10 seconds after a loss. A restored backup of a room that nobody else holds now needs `roomstate accept-loss`.
