# A slow machine did not build on the one merge of an honest heal

**How it showed.** In the code that decides, one merge that took more than three seconds was left out of new events for ten minutes, with all that followed it. On an overloaded machine the merge of
a heal takes that long, and each such resident would then have made its own.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge counted against its maker with all the time that it had taken here, before it was stored.

**Fix.** One merge counts for half a second at most.

**Test.** `the_one_merge_of_a_heal_is_built_on_however_slow_the_machine` in `crates/protocol/src/merges.rs`.

**Cost.** Merges that take longer are built on at one in ten seconds, which is more than a twentieth of the time.
