# A join that went with its only holder's disk gave 503 for good

**How it showed.** An invited user's join got 200, no server had it in the end, and every request about the room got "still fetching". A new invite did not help.

**Found by.** The promise check's layout `mixed`, seed 91201. That record was not kept, and the seed did not repeat it. The scenario gives the same symptoms, and was written from a reading of the code.

**Cause.** The only other server took the join, and was put back or wiped before the history had come. A join without witnesses was given up as lost only if *other* residents lacked its parents, and there were none.

**Fix.** It is also lost once all its holders say, twice in a row, that they lack its parents or its room. It holds again if the history comes after all.

**Test.** `join-that-went-with-its-only-holder-s-disk-ends` in `tools/known-issues`.

**Cost.** One request to each holder every 20 seconds while a history is stalled. A holder that stays silent still leaves the user at 503, since it may have the join.
