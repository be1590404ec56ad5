# The race against Synapse

**The problem.** We wanted to say how much faster our join is than Synapse's, but our figures for Synapse came from another day
and another room.

**The decision.** `roomstate-lab race` has both join the same room in one run, with Synapse's background work switched off.
The results (`results/performance.md` at `2b2e0e85`) meet two targets, and **miss the one for the resident's
processor time**. Every run here was on a shared machine of 32 cores, at a load average of 12 to 210.

## Getting a room of 100,000 into Synapse

Synapse cannot import a room, and making 100,000 users join through its client API would give another room than ours. So a
Synapse joins through roomstate, which is one of the measurements anyway, and is then the resident for the others. The generated
servers do not exist, so a notary inside the race is handed their key documents, and both kinds of server ask it.

## A win that was not one

The first run at 100,000 members said that Synapse's resident takes **185 s** of processor time for a join, and ours 0.54 s:
343 times, and the target is 100. But at 10,000 it had taken 2.4 s, and nothing else grew by much more than 12 times.

The race waited for the resident to come to rest, for five minutes at most, and then went on regardless. `py-spy`, at 20,000, showed
what it was doing: after its own join, Synapse walks every member through its user directory and its statistics.
`user_directory.enabled: false` only turns off the search. With both really off, and no giving up on the wait, the figure
was **30.5 s, and the ratio 57**. The target is missed.

## Why our resident needs half a second

`perf record` on the three residents, through one newcomer's stages 1 and 2 at 100,000 members, put 45% of the samples in the
kernel, half of those in copying file pages, and about a tenth in SQLite's tree and cache. A chunk is a range of *hashes*, so
its events lie all over the log, and each record of a few hundred bytes costs the read of a page of 8 KiB.

Four runs each of `race --members 100000`, from one binary with switches. Processor time of the three residents:

| | First newcomer | The next |
|---|---|---|
| As it was | 0.50–0.67 s | 0.31–0.36 s |
| A chunk's events read in the log's order | 0.51–0.64 s | 0.29–0.34 s |
| Pages of 4 KiB | 0.51–0.62 s | 0.24–0.28 s |
| SQLite's `mmap_size` | 0.65–0.76 s | 0.36–0.41 s |

None helped the first newcomer, and none was kept. We had expected the most of `mmap`, which saves the copy, and it was the
worst. A chunk has too few events on any one page for their order to matter.

Not built: packing many chunks in one sweep over the log, which would hold the room up for all of the sweep, and keeping the
state's events a second time in the order of their hashes, which every event would pay for. Packing the state at start would
meet the target by moving the work to where the race does not look. We did not want that.

## What the second newcomer showed

Residents keep the chunks that they have packed, so the next newcomer should have cost next to nothing. It cost 0.3 s. Each
resident was asked for its own eighth of the state first, but with three residents five eighths or more belong to nobody, and those
went to whoever was free. Now a source gets the range that is nearest to the hash of its name, by XOR (`65ccfe8`). Its own
eighth still comes first, and the rest mostly goes to the same resident each time. That brought the next newcomer to about
0.2 s (0.15 to 0.27). Synapse's second newcomer costs its resident about as much as the first, so there the target is met.

## What a Synapse gains through us

Little. It spends nearly all of its wait for the whole state on its own processor, whoever sends the state. The one that
gains is the resident.
