# A question about the current state stopped a room that had many or old forward extremities

**How it showed.** A member without power left thousands of forward extremities, on old parents or along two long branches. When a client
then asked for the current state, the room's next message took half a minute, and in the full room 400 seconds after a restart.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** To decide whether a merge belongs on another thread, the room made every parent's state ready to read, on its own thread, at up
to 60 ms each. Handing the merge over then walked up to 4,096 states for each parent.

**Fix.** The decision has a budget of its own. It first adds up the changes that recalling the parents would follow, and calls the merge
large if those are too many. It looks for a similar merge only among as few parents as one can have. Handing over walks each lineage once.

**Test.** `asking_whether_a_merge_is_large_recalls_no_old_state` in `crates/resolve/tests/resolver/main.rs`.

**Cost.** A small merge of old states that are not in memory is now worked out beside the room too, and takes its turn there.
