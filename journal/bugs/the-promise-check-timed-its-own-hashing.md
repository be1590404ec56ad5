# The promise check blamed `messages` for the time that its own hashing took

**How it showed.** Seed 6200002 broke line 27, on a machine with four times more work than cores: six walks through `messages` did not reach the room's start in 25 seconds. A plain client got all
9,654 events from the same disks in under a second.

**Found by.** The tester who ran the promise check.

**Cause.** The recorder hashed each page's events between its requests, with all walks in one Python process.

**Fix.** It hashes them after the walk. The limit and the checks are the same.

**Test.** None of its own, since it takes an overloaded machine. On such a machine the walks of seed 6200005 then took 5 seconds.

**Cost.** The recorder keeps the pages in memory until the walks end.
