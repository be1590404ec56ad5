# A feeder kept a lagging message from a member for as long as the room was quiet

**How it showed.** A message lagged 1,100 events behind, and the room fell quiet. The feeder did not take it, and went on asking the witnesses.
Two minutes after all witnesses had it, the member lacked it and said `stale: false`. SECURITY.md had said that such a message comes within seconds.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A witness's `complete_until` counts only what its own parents lead to. A far branch enters those with the next event, and a small room sent none just to merge.

**Fix.** A resident that feeds a member or signs for a feed sends a dummy event once such a merge has been due for 30 seconds, as it does when a feed has too many heads.
The witnesses then call the feeder's heads outdated, and the member looks for another feeder.

That left a witness without a user who may send messages, and a feeder that did not say that its questions were for a feed. Now any question about heads that have left a forward extremity out
for 45 seconds starts the merge. A witness that cannot merge signs that those heads are 45 seconds old. It does not sign the true age, which a member could then never move to from another feeder's heads.

**Test.** `unmerged::a_lagging_message_is_merged_in_a_quiet_room_so_that_no_feeder_can_leave_it_out`, `crowds::a_witness_that_cannot_merge_a_lagging_message_calls_heads_without_it_outdated` and
`a_witness_merges_a_lagging_message_although_no_question_says_that_it_is_for_a_feed`.

**Cost.** A dummy event or two in a quiet room with members, also when the feeder is honest. Each statement looks through the forward extremities.
Where no witness can merge, anybody in the room can keep its members stale with [more extremities than a feed has heads](a-crowded-room-in-which-nobody-may-speak-left-members-behind.md).
