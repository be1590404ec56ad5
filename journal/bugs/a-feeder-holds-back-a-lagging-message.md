# A feeder keeps a lagging message from a member for as long as the room is quiet

**How it showed.** A message lagged 1,100 events behind, and the room fell quiet. The feeder did not take it, and went on asking the witnesses.
Two minutes after all witnesses had it, the member lacked it and said `stale: false`. SECURITY.md had said that such a message comes within seconds.

**Cause.** By reading: a witness's `complete_until` counts only what its own parents lead to. A lagging branch enters those with the next event, and a small room sends none just to merge.

**Fix.** None has been tried. A witness that signs for a feed could send a dummy event when a lagging branch is overdue, as it does when a feed has too many heads.

**Test.** `feeder-cannot-hold-back-a-lagging-message` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
