# After a crash, the retry of a harmless message got 403 for good

**How it showed.** A server was killed between a message's plan and its event. A ban and a demotion followed, which the planned event would have undone.

**Found by.** The simulation, and a model that listed what the documents admit.

**Cause.** A retry could only follow its plan, since that event might have left.

**Fix.** An event leaves only after its commit, in a held room or in a member's outbox. Its plan now names the disk's present stretch without a known loss, by a random number. If that still lasts and that room or membership lacks the transaction, the retry makes a new one.

**Test.** `planning::a_late_retry_of_a_message_undoes_no_ban` and its like for a member, which demanded the 403 and now do so only after a lost disk, and the scenario `retry-of-a-message-after-a-crash-is-sent`.

**Cost.** A field in plans. The 403 stays for invites, which another server may have signed, for restrictions, and for a member's leaves.
