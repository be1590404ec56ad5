# A join that cannot be finished stays listed, and gives 503

**How it shows.** A join without witnesses is verified, and its server is still fetching the room. If that can never end, the user's requests get "is still fetching it", and `joined_rooms` has the room.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seeds 73127, 73128 and 73132.

## The only holder loses its disk

**Cause.** The join was withdrawn as `lost`, but it waited in the room for its parents, and a waiting join counted as one that is under way.

**Fix.** A waiting join no longer counts if the room's stored join is withdrawn, and is that one or a later one.

**Test.** The scenario `lost-join-of-a-former-resident-is-listed-no-more`.

**Cost.** One read of `server.db` for each look at a room with waiting events, for a user who is not in it.

## A concurrent ban beats the join

This is open. The residents give only that ban and its ancestors, and [a refusal withdraws no join](../../docs/protocol/joining.md#a-join-that-has-lost-out-of-sight).
`roomstate forget-join` should end it, which was not run.

No fix has been built. The newcomer holds the ban, so it has more than their word. If the ban cites the membership that the join cites, it is no old one that liars bring up, and
the join could be withdrawn as `resolved_away` while all residents deny it. The room would then have to stop fetching.

**Test.** The scenario `join-that-loses-to-a-ban-before-its-history-has-come-ends`, which is expected to fail.
