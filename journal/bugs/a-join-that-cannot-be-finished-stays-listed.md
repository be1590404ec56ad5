# A join that cannot be finished stays listed, and gives 503

**How it shows.** A join without witnesses is verified, and its server is still fetching the room. If that can never end, the user's requests get "is still fetching it", and `joined_rooms` has the room.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seeds 73127, 73128 and 73132.

## The only holder loses its disk

**Cause.** The join was withdrawn as `lost`, but it waited in the room for its parents, and a waiting join counted as one that is under way.

**Fix.** A waiting join no longer counts if the room's stored join is withdrawn, and is that one or a later one.

**Test.** The scenario `lost-join-of-a-former-resident-is-listed-no-more`.

**Cost.** One read of `server.db` for each look at a room with waiting events, for a user who is not in it.

## A concurrent ban beats the join

**Cause.** The residents give only that ban and its ancestors, and in a closed room nothing at all. [A refusal withdrew no join](../../docs/protocol/joining.md#a-join-that-has-lost-out-of-sight), so nothing ended the wait.

**Fix.** There are two ends, and both need a resident's no and nobody's yes.

- The newcomer holds an event that forbids the join, and every event that the join cites. So it is no old ban that a liar brings up. The join is `removed` until a resident says yes.
- All that took the join deny it, or another resident does, and nothing comes for 40 seconds. The join is `lost`, and holds again if its history comes. That gives a liar nothing new, since it could say that it lacks the join's parents.

**Test.** The scenarios `join-that-loses-to-a-ban-before-its-history-has-come-ends`, `invited-join-that-loses-to-a-ban-before-its-history-has-come-ends`,
`join-that-loses-to-an-acl-before-its-history-has-come-ends` and `join-that-loses-to-a-ban-ends-although-its-contact-vanishes`.

**Cost.** The user waits for 20 seconds in the first case, and for a minute in the second.

**What failed.** The first check also asked that the room serves. It never does while a sound join's parents are missing, so only the second end worked.
Withdrawing it as `resolved_away` left the user with another 503. And a resident that has never taken the join shows nothing, so the holders' denial alone was not enough.

## The only holder is put back

The promise check, with the seed 8105, had such a join wait for 108 seconds. Its server was killed twice, each time before the 40 seconds were over, and the run ended 33 seconds after its last start.
That costs time only while the faults last, and was left as it is.
