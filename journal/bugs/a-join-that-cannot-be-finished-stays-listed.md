# A join that cannot be finished stays listed, and gives 503

**How it shows.** A join without witnesses is verified, and its server is still fetching the room. If that can never end, the user's requests get "is still fetching it", and `joined_rooms` has the room.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seeds 73127, 73128 and 73132.

**Cause.** There are two ways.

- The only holder loses its disk. The join is withdrawn as `lost`, but it waits in the room for its parents, and a waiting join counts as one that is under way.
- A concurrent ban beats the join. The residents then give only that ban and its ancestors, and [a refusal withdraws no join](../../docs/protocol/joining.md#a-join-that-has-lost-out-of-sight).

**Test.** The scenarios `lost-join-of-a-former-resident-is-listed-no-more` and `join-that-loses-to-a-ban-before-its-history-has-come-ends`.
