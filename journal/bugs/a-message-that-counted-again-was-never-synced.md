# A message that counted again was in the pages, and in no sync

**How it showed.** Bob spoke beside his ban, or by a join that lost. Once he had joined again, pages showed that message. No sync gave it or said `limited`.

**Found by.** A model that tested the clients.

**Cause.** Pages judge by the present. The search for events that count again covered only restrictions that had lost a merge, and not those that had ended.

**Fix.** A room stores the IDs of the events that it has kept from a reader. They are judged again whenever their sender's membership, the power levels or the join rule change. Searching the log at each join was dropped for its cost.
Keeping such a message hidden for good would also do for a ban, but would lose an honest message whose join had lost.

**Test.** The scenarios `return-shows-no-message-that-evaded-a-ban` and `message-of-a-lost-join-is-synced-once-it-counts`.

**Cost.** A row for each hidden event, and a `limited` sync when one counts again. What only an earlier version has hidden is not covered.
