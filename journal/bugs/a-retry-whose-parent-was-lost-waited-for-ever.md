# A member told a retry to wait for ever, if the parent of its planned event was lost

**How it showed.** A member with a replica was cut off from its witnesses, and made two messages, of which the second had a `txn_id`. It lost its disk. Each retry of the second got 503 with a retry hint.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The [plan](a-refused-event-comes-back-and-doubles-a-retry.md) cites the first message, which nobody has. By reading, a member that has become a resident waited in the same way, for such a plan or for a join that no resident had taken.

**Fix.** Those retries get 403, which says that another server may have the event, and that a new ID makes another. A member says that only if its witnesses sign for its heads before and after they fail to sign for the parent.
The plan stays, so the retry still succeeds if the parent turns up.

**Test.** `planning::a_member_s_retry_whose_parent_went_with_the_disk_gets_a_final_answer`. No test covers the new resident.

**Cost.** A member asks its witnesses once or twice more before it follows a plan.
