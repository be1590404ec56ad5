# A test killed a join before its last early chunk had come

**Found by** CI. `settling::a_restart_in_the_middle_of_stage_2_or_3_fetches_only_the_rest` failed once: after the restart the newcomer asked for a range that it was believed to have.

**Cause.** The test was wrong. Its sources give one half of the members and refuse the other. It waited for two fifths of the entries and one more report of progress, and took that for the whole half.
That was true of five chunks. The state now has seventeen, so seven of the half's eight pass the mark. A source that lacks the join at first puts a chunk off by 500 ms, and the eighth could come after the kill.

**Fix.** The test counts the entries of that half, and waits until the newcomer reports exactly that number. An entry is counted only once it is in the file. What it asserts is unchanged.

**Test.** 80 plain runs of the old test all passed. With one early range refused for 2.5 s, the old test failed three runs of three at CI's line, and the new one passed three of three.

**What failed.** The first count included the newcomer's own user, but the file has the state before its join. The test then waited in vain whenever that user's hash fell into the early half. Three runs had missed that.
A model that reviewed the second count saw that a slow join's second event may follow its first. The user is now counted if the verified state has one entry more than the room had.

**Cost.** None. **Wrong guesses:** a gap that outdated the file, and a port that two tests shared.
