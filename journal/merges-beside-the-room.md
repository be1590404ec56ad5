# Merges beside the room, and why that was not enough

**Problem.** With attackers, the full storm [collapsed at the heal](collapse-with-attackers.md). We blamed one merge with an ancient parent, which held
every resident for 7 to 9 s.

**Decision.** Large merges are worked out on another thread. Only events merge far branches in a large room, and lagging branches wait while other
servers' merges do. The stall is gone, but it was only one of several causes. The storm still collapsed, until [the next entry](heal-in-slices.md).

Every run below had 96 machines of two cores, the full room, 3,000 newcomers in 600 s, attackers, and seed 3. We read the slow jobs in a few residents'
logs, and stopped most runs a minute or two after the heal. Each is one run.

## How a merge gets to another thread

| Option | Why not, or what it costs |
|---|---|
| Copy the history, as the current state did | About 280 MB by the sizes of its columns, copied on the room's thread. Not built for this |
| Lend the history to the merge in slices | Sorting two million events cannot be sliced, and `resolve` would need threads. Not built |
| **Share the columns that only grow** (`ff82a9a7`) | An `Arc` for the old items and a private tail. Detaching takes 2 to 17 ms in the full room |

We merged the full room's heal, and then 23 sets of 1 to 19 lagging branches. A merge of 85,000 conflicts took 170 to 300 ms from scratch, and 7 to 25 ms
when a kept merge could be shifted. So a shift stays in the room, and the kept merges are lent to the other thread. On the storm's busy machines the same
merges took 0.3 to 1.3 s, and an ancient one up to 26 s at its low priority. The tries of the result are still made in the room, in 0.1 to 0.5 s there.

There are two lanes, so that a heal never waits for an ancient merge. A pull no longer stops at such an event, and one from a replica is held back like
any other. Before, a replica's was resolved at once, and built on.

Ancient branches used to be merged by users' events after ten minutes. Every resident would have done that in the same seconds, each in its own shape.
Now one resident sends a dummy event, after a delay whose chance doubles every few minutes. We also thought of holding back all descendants of a costly
merge. A resident that got the merge late would then have left the honest events aside too, and a second server name gets round every exception.

## What each run showed

| Run | Change | What the logs showed after the heal |
|---|---|---|
| 1 | Merges beside the room | No stall, but 38 to 71 large merges a minute at one resident. Feeds and templates made a new one every second |
| 2 | Kept merges are lent; feeds leave lagging branches; a resident [moves on from its own half merge](full-size.md) | The backlog took over 50 s. Its first chunk held the room for 3 to 9 s, which the new [checkpoints](checkpoints.md) had caused |
| 3 | That is mended; our own slowness no longer ends a transfer's lease | Witnesses did little but work out feeds' merges of half backlogs |
| 4 | Feeds and templates leave merges to a dummy event (`3dde92d0`) | Merges began 9 s after the heal, and one resident sent a dummy event every second |
| 5 | Restrictions have a deadline of their own (`ef399e0b`) | No merge for 28 s. But the backlog came at 300 to 750 events a second, so the deadline made 154 merges in a minute. The queue never emptied |
| 6 | The backlog gets its share of the room by time (`aeddf0d4`) | The backlog still took from 22 s to over a minute, and the queue grew again |
| 7 | Restrictions in a backlog may wait 60 s longer. It was never committed, since it breaks the promise of 30 s | Half as many merges at first, but the rooms were busy for two thirds of the whole run, and fell behind again |

Run 4 showed what the attackers really did. Their floods of siblings keep old lagging branches in every room. The deadline for a merge was counted from the
oldest branch of any kind, so each ban in the backlog was overdue as soon as it arrived.

Run 5 went to its end. Before the heal its joins took 473 ms in the median and 1.5 s at p99, and in the 30 s after it 779 ms and 2.7 s. From 90 s after the heal most
took minutes or never finished. Its report could not check 1,764 joins, since the residents that write events down lacked their ancestors, and most hosts
had not written their last records. It found no state that differed.

## Wrong guesses

- One ancient merge was not the cause of the collapse. Run 1 collapsed before any resident that we looked at had met one.
- We took run 2's long job for an attacker's event. It was the honest backlog's first merge.
- We twice took the cap of two minutes on a series of merges for harmless. With 96 residents it alone makes about as many merges as a lane can work out.

## What limits us next

A backlog takes 22 to 60 s on a busy machine of two cores. Until it is in, every merge is of a different half of it.
