# The heal on 100 machines

**The problem.** With 100 machines and bursts of 150 joins, the federation collapsed again when the partition healed. From 25 s
after that most joins never finished, every room's worker was busy all the time, and no two residents agreed when the run ended.
Bursts of 15, on 48 machines, had hidden it, except that a backlog of 28,000 events took 12 s and more to pull.

**The decision.** A state's Merkle tries are now made from those of a state that really is near it. They had been made from the
most recent one, which during a heal is on the partition's other side. We found that only after three wrong guesses, by logging
every slow job.

## Three wrong guesses

1. **Too many large merges**, as [last time](storm-on-machines.md). I changed when lagging branches are merged: after a
   quiet period, and each server after a period of its own length, so that one goes first and the rest see it. The next
   run made 14 large merges in all, and collapsed as well. The change stays, because a timer for each server does not
   scale to a thousand of them.
2. **The caches were too small.** They had just been cut to save memory. That run had them back at their old size.
3. **Copies that wait for their ancestors** made retries, and retries made events. That did make a collapse deeper, and both
   were changed. It did not start one.

A profile on one shared machine showed nothing, since that machine was overloaded itself.

## What it was

We had the worker log each job over 100 ms, with its name and the size of its conflicts. That line is still there, at `debug`.

    insert_slice             took=748ms conflicts=73
    statement_when_resolved  took=579ms conflicts=273
    insert_slice             took=781ms conflicts=2
    take_in                  took=229ms conflicts=41221

**Small merges took three times as long as large ones.** A state's Merkle tries are made from those of a near state. If none of
its ancestors' was at hand, `Commitments::nearest` took the state that had been *made* most recently. While a backlog comes in,
that one is on the other side. So a join on this side rehashed the 50,000 entries in which the sides differ, and filled the
cache with copies. Templates from before the heal made it common, because their states are the oldest.

Now a few candidates are compared with the wanted state, up to a bound, and one that really is near is taken.

| 1,500 newcomers in 120 s, one run each | With the new merge policy only | With this as well (`a138950`) |
|---|---|---|
| Verified join, p50 / p90 / p99 | 670 ms / 10.3 s / never | 330 / 693 / 2,193 ms |
| A resident has merged both sides, p50 / p90 | 21 / 34 s | 14 / 15 s |
| A resident's processor time, p50 | 52 s | 12 s |
| Its memory, p50 and worst | 810, 947 MiB | 693, 773 MiB |

The first run's report (`docs/results/100-collapse/report.txt` at `3faad224`) counts 73 joins as `wrong` and 137 events as `lost`.
For all 73 the reason is that the event, or an ancestor, was in no record: the servers that write events down were far
behind, and one's export timed out. So those could not be checked, and we did not look for them on the disks. No state
hash that could be checked differed.

The second run also had a smaller fix. A sync with a contact whose log we had last read 512 events ago counted as a backlog, and
took the room's one place for a large transfer, even when nothing was lacking. With 64 contacts that was most syncs.
In both runs the network itself healed late for a few machines, by up to 40 s, which is in the p99.

The median memory fell by 117 MiB too. We think that was these copies, which we had been
[hunting in the allocator](heal-memory.md), but took no profile.

## Disputes

What was left in the log was disputes. Each round sweeps the whole history, which takes 130 ms on these machines and up to 1.1 s
on one that is busy. Fake witnesses never answer, so every newcomer that met one started the same dispute again. The most popular
live witness spent 2.8 of the heal's first 3 seconds on them.

We could have made the sweep incremental. But nobody waits for a dispute, so it now waits until the room is quiet, for
at most 15 s a round, and a server that was silent is left alone for two minutes. A liar is convicted some seconds later
than before.

## What we learnt about measuring

- A burst has to be as large as the real one. Its size, and not the rate for each resident, is what reaches the popular servers.
- The network between rented machines is not the plan. The heal came 0.5 to 2 s late, which is within the burst, and joins that
  arrive before it look slow. The storm now measures that with bare handshakes.
- These machines take back idle page cache within a minute, so a resident's reads of old events are cold.

## With bursts of the real size

All 3,000 newcomers then joined the 100 residents, in ten minutes, with bursts of 300
(`docs/results/storm.md` at `3faad224`). Nothing collapsed, and it showed three more things.
[bursts.md](bursts.md) tells what became of them.

- **A notary that is late costs minutes.** One side's notary came up 18 s after the start. By the code, its newcomers
  would by then have backed off to a minute between tries, and they spend every other try on the far side's notary. So
  we believe that many had no stapled key in the first burst, and that each resident had to fetch each key before it
  could pass a join on. Gossip on that side fell 17 s behind, and the notary took 3 s to answer. Asking all notaries at
  once, and again when a join begins, is the thing to try.
- **A side that is one witness short must wait for the heal.** The most popular server is in nearly every list, and it is killed in
  that burst. The network healed 6 to 9.5 s late, so those joins had nobody to turn to. A longer partition seems to heal later there.
- **At 90 to 100 joins a second, the popular servers queue**, and the p90 is 1.2 s. Joining servers then take slow
  answers for a bad template, and ask for further ones, which adds to the load. A witness that said "busy" or "not here"
  at once, instead of being silent, would tell the two apart.

A second run had its notaries and its heal on time. Its p99 was 3.2 s, and its bursts from the second on were slow, so the mishaps
are not the whole story. It kept no logs.
