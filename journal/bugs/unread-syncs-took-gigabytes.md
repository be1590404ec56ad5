# One user's unread syncs took gigabytes

**How it showed.** 100 first syncs of 25 MiB that nobody read took the server to 3.1 GiB. And with a made-up token, syncs gave whole states without any limit.

**Found by.** A model that tested the client API.

**Cause.** The user's turn ended before the answer was written. Only a sync without a token was counted.

**Fix.** The answer keeps the turn, and its share of a GiB for all users, for as long as it is in memory. A sync with a token is counted if it has given a whole state.

**Test.** The scenarios `unread-syncs-take-little-memory` and `first-syncs-are-limited-whatever-their-token`.
In one run under a cap of 4 GiB, eleven users left syncs of 25 MiB unread. The 41st got 429 in 0.2 s, which named the cause, and the server had 1.1 GiB.

**Cost.** Four large syncs that a user's devices do not read hold up that user's others, until those connections time out. The local API's stream has no such bound.
