# A replica that is added after a loss lets an old export pass for the present

**How it showed.** A server without replicas was emptied, and got a new replica before anybody had accepted that loss. An export that lacks a ban was posted to either, while the resident with the ban was paused.
The server at once gave the banned user as joined, with `caught_up: true`.

**Found by.** A tester of [the fix for old exports](an-old-export-passed-for-the-present.md). The bug is older.

**Cause.** The posted room's loss copied the list of replicas that did not know the lost disk. That list is empty if the server has run alone, so the new replica ended the wait. And the new replica had no loss, so what was posted there was whole at once.

**Fix.** The room's loss says that no replica can make it good, whichever there are. A server that meets a replica for the first time while that has an open loss takes the loss over. Each names its loss in its
requests too, so the other has recorded it before it lists any room.

That missed a former replica that was named again, since it still held a generation. So the emptied server also says whether its notes name the receiver, which takes each loss over only once.
A room that was posted or imported before the replicas had been heard is noted in `server.db`, and gets a loss of its own when one is taken over.

**Test.** In `cli/tests/serve/vouching.rs`: `a_later_replica_does_not_vouch_for_an_old_export`, `a_later_replica_takes_no_old_export_for_the_present`, `nor_does_one_that_comes_with_the_first_start_after_the_loss`,
`nor_does_one_that_is_posted_the_export_before_they_meet` and `nor_does_a_former_replica_that_is_named_again`.

**Cost.** The loss has to be accepted at both. Until then the new replica denies no room, makes no room under a transaction ID, and calls its backups partial. An export that is posted to either is saved but not acknowledged.
That is so even if a third replica could make the loss good. Accepting a loss before adding a replica avoids all that. At first [it cost far more](a-taken-over-loss-stopped-intact-replicas.md).
