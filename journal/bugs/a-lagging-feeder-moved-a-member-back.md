# A feeder that lagged moved a member's state backwards

**How it showed.** A member turned to a resident that heard no new events. Its state went from 11 entries to 10, and 20 old messages came as
new.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A move to another branch compared only the age of restrictions. And a feeder that lacks the member's heads packs old history,
which a frame proves as well as news.

**Fix.** The new heads must also be as complete. Events from before the join that build on nothing which the member has are left to a gap,
where the witnesses are asked.

**Test.** `recency::tests::a_member_does_not_jump_to_less_complete_heads`.

**Cost.** An event of a server with a slow clock may come a few seconds later, or only once it is merged.
