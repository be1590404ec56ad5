# A heal that keeps no join waiting

**Problem.** With attackers, the storm still collapsed at the heal, although [large merges had left the room's thread](merges-beside-the-room.md).
Once it no longer collapsed, every resident still stood still for about a second at the same moments, and those seconds were the p99.

**Decision.** A large room does not merge half of a backlog. Work for feeds and for transfers goes behind joins. The hashing that a heal needs is done
in slices of 20 ms. A resident's own merge is worked out beside the room, for a dummy event, and no longer inside a user's request.

## How we knew

Seven full runs on 96 machines had told us little for what they cost. So we made the storm smaller and no easier: 24 machines of two cores, and 750
newcomers in 150 s. That keeps the full room, the rate of arrivals and the attackers, and it collapsed in the same way within five minutes.

    roomstate-lab storm --hosts HOSTS --scale 1 --newcomers 750 --duration 150 --seed 3 --patience 60 ...

A temporary patch logged, every two seconds, how long each kind of job had held the room, its longest run and its longest wait. The log of slow
jobs had hidden the real load, which was thousands of short jobs. The room's thread was busy 92% of the time, and had about 40% of a core that was a third
as fast as our own machine's.

## The steps

Each row is one run on seed 3, and includes the rows above it. The last two rows had another set of machines than the first three, and machines differ by
up to a factor of two. Other changes went in between the rows too. So only large differences mean something. Times are p50 / p99.

| Change | Verified join | First message | A backlog took |
|---|---|---|---|
| None (`8ce5928`) | 2,191 ms / never | | 15 to 114 s |
| No half merges; far tips leave a comparison early; a transfer gets one job in 500 ms of a busy room (`04a21d3`) | 585 / 2,615 ms | 922 / 3,679 ms | |
| Feeds have a lane behind joins (`952f029`) | 534 / 2,892 ms | | mostly 8 to 18 s |
| Hashing in slices, and our own merge beside the room (`bd4bcdd`, `88fc0a2`) | 477 / 1,532 ms | 726 / 2,168 ms | 6 to 19 s |
| Slices also where a backlog begins with two parents; a backlog ends when it reaches the present (`fd655af`, `e75d99f`) | 440 / 1,250 ms | 669 / 1,755 ms | |


**Half merges.** A ban has to be merged within 30 s. A backlog that took longer made every resident merge the part that it had, and all the others work out
that merge, which made the backlogs slower still. We first kept the deadline by refusing events until the backlog was in. A member without any power
could then [stop the room](second-attack.md#waiting-for-a-heal-stopped-the-room). So events now go on, on their own side, and the deadline gives way. The bans are obeyed meanwhile.

**Comparing branches** took 24% of the room's thread on 96 machines, because each choice of parents walked the whole backlog again.

**Hashing.** The first event of a backlog needs the tries of a state that is 25,000 changes away, and a merge needs those of a new one. Either took 60 to 125 ms
on our machine, and 0.3 to 1.2 s in the storm. All residents meet them in the same second, so asking another witness does not help.

| Option | |
|---|---|
| Make the tries on another thread | All versions share one forest with counts of users. Sharing that needs atomic counts on the path of every event. Not built |
| Keep the tries of old states, in case a branch comes | Nobody knows where a partition forked until it heals. Not built |
| **Make `Update` resumable** | 81 to 174 steps of at most 8 ms, and the same total: 62 ms against 63. The ordinary path is the same code with one large step |

**Our own merge.** The resident with the most users is the first to merge, and is also the most popular witness. It did that inside a user's request, for 1 to 2 s.
Now the user's event stays on its side, and a dummy event merges once the result has been worked out beside the room. It is dropped if another server's merge is faster.

**The end of a backlog.** A pull did not count as the whole backlog if its leader was amid a backlog too. In a heal both sides are, so nearly every
merge waited for its deadline. A pull whose last event is fresh now counts. The median resident had merged after 18 s instead of 24.

## At full size

The small storm misled us once more. [The full runs](../docs/results/storm.md) no longer collapsed, but the first had a p99 of 17 s. Over ten minutes the
attackers' merges with ancient parents add up. Honest residents build on the children of those, so everybody needs them. After the heal each side
lacked the other's. One took 8 to 30 s at its low priority, and they ran back to back for three minutes. Residents that waited for them made lagging branches, and those
made more large merges: 30 in half a minute, from as many residents.

Two changes followed, and each had one run, on a new seed. The p99 was then 4.6 and 4.2 s, but we cannot say how much of the difference is theirs.

- **A dummy event gives way** to other servers' merges that arrive while it waits (`16459ec`). Moving it beside the room had made that wait long, and a merge of lagging
  branches was then sent although others had made it unnecessary. We found this by reading the code, and the logs fit it.
- **An ancient merge that others have resolved runs at full pace** (`056d099`). Honest events wait for it, so being polite only made them late.

What we would try next is to make such a merge cost less than the whole room, or to keep honest events off the descendants of a
merge that is held back. Either removes the cause, and neither is built.

## Wrong guesses

- A job of 20 s after a restart sent us looking for a bug. It was the storm's own pause of that server.
- The first slices did nothing for the start of a backlog. We had assumed one parent there, and the generated room forks at two.
- After that, one side's residents still stalled for 0.3 to 1 s, which our own machine did not reproduce. We guessed that a question had left
  folded tries of the fork's state, which made the event look near (`225d420`). That guess was wrong too: the stall is in the full runs' logs.
- We expected the feeds' lane to shorten the tail. It moved the median, and the tail was elsewhere.
