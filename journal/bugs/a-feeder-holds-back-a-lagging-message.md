# A feeder kept a lagging message from a member for as long as the room was quiet

**How it showed.** A message lagged 1,100 events behind, and the room fell quiet. The feeder did not take it, and went on asking the witnesses.
Two minutes after all witnesses had it, the member lacked it and said `stale: false`. SECURITY.md had said that such a message comes within seconds.

**Cause.** A witness's `complete_until` counts only what its own parents lead to. A far branch enters those with the next event, and a small room sent none just to merge.

**Fix.** A resident that feeds a member or signs for a feed sends a dummy event once such a merge has been due for 30 seconds, as it does when a feed has too many heads.
The witnesses then call the feeder's heads outdated, and the member looks for another feeder.

**Test.** `unmerged::a_lagging_message_is_merged_in_a_quiet_room_so_that_no_feeder_can_leave_it_out`.

**Cost.** A dummy event or two in a quiet room with members, also when the feeder is honest. Witnesses without a user who may send messages cannot send it.
That is still open, and no fix has been tried: `feeder-holds-back-nothing-where-no-witness-has-a-user` in `tools/known-issues` is expected to fail.
