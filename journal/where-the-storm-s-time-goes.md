# Where the standard storm's time goes

This is the standard storm: the full room of 2.2 million events, 16 residents and 160 newcomers for 180 s, on one machine of 32 cores with the folders on ext4. **It is not the full size** of 4,000 servers, which waits for the new feed.
Each cell has the seeds 27011, 27012 and 27013. [The results](../docs/results/storm.md#the-standard-storm) have the same runs beside those of `e11930f4`.

| Seconds | Half | 90% | The last | The limit |
|---|---|---|---|---|
| A verified join | 0.46, 0.49, 0.52 | 0.83, 0.76, 0.95 | 1.89, 1.79, 1.72 | 0.21 to 0.27 for half, and 0.46 to 0.58 for the last |
| The first message is acknowledged | 0.71, 0.76, 0.83 | 1.35, 1.16, 1.67 | 5.8, 27.7, 15.5 | 0.9 at p99 (modelled) |
| A message reaches 99% | 0.95, 0.98, 0.92 | not taken | 11.3, 27.0, 15.3 | 0.6 for half (modelled) |
| A resident has merged the heal | 6.4, 6.5, 6.5 | not taken | 11.4, 6.7, 7.8 | 2.7 (modelled) |

A join's limit is the floor that the storm works out from the round trips to its contacts and witnesses, with QUIC. On one machine the proxies carry only TCP, which adds a round trip.

**The servers mostly waited.** The median resident computed for 31 to 34 s in all, and sent 60 to 75 MiB, which is about 3 s of its link. The median member computed for 1.3 to 1.7 s.
Time on the disk and on the run queue was not taken. The storm reports those now, but did not in these runs.

**Why the last were last.** The slowest joins arrived at 18 s, 45 s and 144 s, with others in a burst, or in the 20 s after the heal at 72 s. No single one was traced.
The first messages of 15 s and more were sent without a quorum in reach, and were acknowledged within 1.1 and 2.1 s of its return.

## An index in place of two passes

Two searches went through all 2.2 million events by name, for about 1.1 s of each resident's thread in a heal: one for a user's kicks, and one for the messages that a lost ban had hidden. Others ran at each client's first join.

`Room::index_subjects` puts each event on one chain: the restrictions at a key, the other events with that key, or a user's messages. That takes 4 bytes an event and up to 8 a key.
Restrictions have their own chain, since their target could otherwise make each search longer by changing its name. Events that the index has not reached are searched one by one, so no answer depends on it.

| Seconds, by seed | `e11930f4` | With the index |
|---|---|---|
| A resident's own user joins, p99 | 0.86, 2.59, 1.26 | 1.20, 1.05, 0.25 |
| Half of the residents have merged | 7.0, 8.1, 8.5 | 6.4, 6.5, 6.5 |

These runs differ in all other changes since too, though none of those aims at these two figures, and the older version had the busier host. The first row is worse in one of three pairs, so it shows no sure gain.
Comparing numbers in place of names, without an index, had left 0.12 s for each lost ban. Walking the ancestors in the order of memory had saved 0.05 s, and was left out.

## Earlier runs

These had their folders in memory.

| Commit | Seeds | A verified join, p50 | p99 |
|---|---|---|---|
| `b5520862` | 94011, 94012 | 0.74, 0.69 | 1.94, 1.95 |
| `b0b502c9`, `36a7a2cf` | 15301, 14207 | 0.37, 0.47 | 0.92, 1.01 |
| `c6ed40c2` | 5121, 5122, 5123 | 0.41, 0.43, 0.39 | 20.9, 1.14, 1.22 |
| `f21afacc` | 7351, 7352, 7353 | 0.40, 0.37, 0.42 | 0.96, 0.90, 0.99 |
| `3609784e` | 7351, 7352, 7353 | 0.43, 0.37, 0.50 | 1.00, 1.01, 2.03 |

With seed 5121, [all the contacts of some joins were out of reach](absent-contacts.md).
