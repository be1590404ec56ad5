# A join that went with its only holder's disk gave 503 for good

**How it showed.** An invited user's join got 200, no server had it in the end, and every request about the room got "still fetching". A new invite did not help.

**Found by.** The promise check's layout `mixed`, seed 91201. That record was not kept, and the seed did not repeat it. The scenario gives the same symptoms, and was written from a reading of the code.

**Cause.** The only other server took the join, and was put back or wiped before the history had come. A join without witnesses was given up as lost only if *other* residents lacked its parents, and there were none.

**Fix.** It is also lost once all its holders say, twice in a row, that they lack its parents or its room. It holds again if the history comes after all.

**Test.** `join-that-went-with-its-only-holder-s-disk-ends` in `tools/known-issues`.

**Cost.** One request to each holder every 20 seconds while a history is stalled. A holder that stays silent still leaves the user at 503, since it may have the join.

## The client had got 200

That fix ended the wait, but the client had been told that it was in the room, and the promise check excused that. A client's join without witnesses was answered after 20 seconds, whether or not the history had come.

**Fix.** It gets 200 only once it would outlast another server's disk: the room is here, or a second resident has taken the join. Otherwise it gets 503, and the fetch goes on.

**What else was weighed.** The newcomer has just checked the whole history, so it could keep that certificate, and build the room from it if the holder loses it. But a certificate leaves out the signature of every event that an origin note covers.
No server would take such an event, this one included. Waiting for the history in every case would refuse joins of large rooms that are in no danger.

**Test.** `acknowledged-join-outlasts-its-contact-s-disk`, and `join-that-two-residents-hold-waits-for-no-slow-history` for the other side.

**Cost.** The first guest of a room whose history takes over 20 seconds sees an error, and the room a little later.

## So had the operator

The local API's answer to `until: verified` still ended with success on one disk, and so did `roomstate join`, which then exited and fetched nothing.

**Fix.** Both wait by the same rule, `outlasts_a_disk`. The wait adds no status, because programs compare the last one's stage with the one that they asked for, and read its evidence.
It has no fixed limit, which would fail every large room. It ends with an error once nothing has come for a minute, or the server stops.

**Test.** `operator-s-join-outlasts-its-contact-s-disk` and `operator-s-join-on-one-disk-ends-with-an-error`.

**Cost.** The first join of a room with one resident takes as long as its history, if it has no witnesses.
