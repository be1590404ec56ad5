# The dense merge

**Problem.** One event with an ancient parent cost every resident of the full room 5 to 8 s. A profile put 43% of that in the hash tables of
`Conflict::update`, a quarter in fetching rows, and 2% in the rules. The server had grown thousands of lines to put such merges off.

**Decision.** A second algorithm resolves any conflict in a few passes over columns and bit sets. The generic merge goes first, and is given
up once it has read as much as the dense one would cost. Kept merges stay, because nothing else makes a heal's hundreds of merges cheap.
The results (`results/performance.md` at `2b2e0e85`) have the figures from an idle machine. Those below are one thread's processor time on a
machine with a load of 40 to 130, where the same run varied by half.

## How it stays exact

- A state is one bit for each event, and a change flips two bits. So any state is a keyframe XOR the changes since, and no old parent is recalled.
- Numbers put ancestors first, so one backward pass gives eight closures. More than 31 parents are toured with one array of counts.
- A user's own join, leave or knock has one of 512 cases. The real `check` decides each case when it first comes up, so no rule is written twice.
- Any other event that meets only the like of what it cites has passed against that before. The rest go through `check`.

## Choices

| Question | Tried | Chosen |
|---|---|---|
| When to go dense | By the size of the parents' diff. That misses the invite chain, where a diff of two entries has a conflict of 10,000 | A count of reads. 3,716 of that room's merges then go dense |
| When to build the columns, 55 MB | In steps while the room is idle (`b63d4178`): 68 steps, 640 ms in all | At the first need. With usual events taking a short cut, that merge fell from 1,160 to 550 ms. A start pays nothing, and neither does a room that never has a large merge |
| The two orders | A prototype kept a list for each power level and each power, and merged lists through a heap. A backdated event cost it 75 µs | One list by time, and a counting sort in each merge |
| Backdated events | Merging each batch of 16,384 into that list: 220,000 invites at random times took 1.9 s with their merge, and 600,000 bans with one timestamp 3.6 s | They are set aside, and merged in once. The invites then took 0.3 to 0.5 s on the idle machine |
| Events that meet what they cite | Only power levels skipped the rules: the invite chain's merges took 5.6 s | Every such event does, and the sort needs one array in place of three: 5.1 s for the two together |

## The delta, and why kept merges stay

The median of one merge, in milliseconds:

| | Dense | With a delta from the last | Shifting a kept merge |
|---|---|---|---|
| 100 heads, each with one stray event | 106 | 59, and 31 with a column of dependencies | too large to keep |
| The heal's 292 merges | 28 to 30 | 22 to 36 | 5 to 13, the dense merges before it included |
| The heal with one more join | 28 | 23 to 37 | 0.02 |

The guess was that the delta would replace `reuse.rs`. It cannot: it saves the replay, but the passes for the closures and the subgraph read the
whole room whatever the conflict. So a conflict of up to 100,000 events that keeps coming back gets one generic merge, of 200 to 400 ms, once dense
ones have cost as much. Without that rule the heal took 6.9 s, and with it 3.0 to 8.2 s in three runs. About half of its shifts run the power phase again, at 13 ms,
and a few take 100 to 190 ms, so the rule gains most where merges differ by joins and messages.

## The roofline

These are computed, not measured. An ancient merge streams about 90 MB, which is 9 ms at 10 GB/s, and needs about 18 cycles for each of 2.2 million events,
which is 11 ms. Its 12,500 changed leaves need about 11 hashes each, or 13 ms. So the floor is near 25 ms, and the merge with its hashes takes 85 to 150.
In a profile the largest parts of the rest were the replay's reads of a 2.5 MB array, the 45,000 events that are not solo, and page faults for scratch memory, at 12%.

## What stays dear

- **The invite chain is still quadratic.** Its subgraphs are real, so thousands of merges each replay thousands of invites. Replaying only what the conflicted keys depend on
  gains nothing there, since they depend on the whole chain.
- **A far result** takes 1 to 2.5 s to hash, about as long as its tries from nothing. That is known beforehand and done in steps, but on one thread.
- **A moderator who has banned everybody** makes a merge of 780 ms on the busy machine.
- **Very many parents that take turns at a long auth chain** make the tour quadratic. It then gives way to passes, at about 1 ms a parent in the full room.

## Checks

Sixteen faults were planted by hand. The tests caught fifteen. The last, trusting that an accepted event passes against what it cites, shows only with a redacted copy
that a homeserver has vouched for, and now has a test of its own. The prototype had that fault.
