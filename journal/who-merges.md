# Who merges: everybody, or a few ranked mergers

**Problem.** Every resident must repeat each merge that an honest one builds on. A model outside the repository predicted that a lottery collapses among 1,000 residents,
and that five ranked mergers would not. Sixteen real residents cannot show either. So `roomstate-lab scale` got the real queue, the real merge budget, the costs of merging and hashing, and seven attacks.

**Decision.** The [present rules](../docs/protocol/present-state.md) stay, with two changes to the order of work. **No design passed every attack.** The other two do better under ancient merges and under a merge for each,
but miss the 5 s for honest events under the same three attacks. Each needs the present rules underneath, and each adds a way to keep honest events out of `prev_events`.

| Design | What it is | Commit |
|---|---|---|
| Present rules | Anybody merges, and builds at once on what an origin's budget covers | |
| Mergers | The room's notaries merge, 2 s apart by rank, and their merges go first in the queue. Others build on a far event only once a merger has. After 15 s without a merger's event, the present rules apply | `f69d9141` |
| Probation | A far event waits for a quiet second, 6 s at most. Amid a flood it passes only if its address has made no other in 30 s | `d455e02e` |

The mergers are a reduced form of the model's design: nothing is relayed unresolved, and there is no choice of a best plain merge. Neither loser ran in a real server.

## Figures

One run each, seed 1, at `f8b706df`, which has `--mergers` and `--probation`. All have `--newcomers 100 --conflicts 10000`, so a backlog takes 1.4 s. The runs of 1,000 residents have `--duration 60`, and the others 120.
Each cell gives, in seconds, **when the last resident had merged the heal; and the p50 and p99 until an honest event was built on.** Waits are cut off at the run's end, so the large ones are lower bounds.

| Attack | Residents | Present rules | Mergers | Probation |
|---|---|---|---|---|
| None | 1,000 | 7.1; 0.4, 1.3 | 7.3; 0.4, 1.3 | not run |
| Ancient merges | 1,000 | 15.8; 0.9, 2.5 | 10.6; 0.8, 1.6 | 9.9; 0.8, 1.7 |
|  | 200 | 15.8; 0.7, 3.4 | 9.6; 0.8, 43.0 | 7.7; 0.7, 3.3 |
| A branch for each | 1,000 | did not finish | not run | not run |
|  | 200 | 13.5; 0.7, 2.1 | 11.3; 0.7, 3.5 | 12.2; 0.7, 2.0 |
| Endless bans, `--duration 60` | 200 | 7.3; 0.6, 1.9 | not run | not run |
| Far siblings, `--duration 60` | 40 | 7.2; 0.5, 1.3 | not run | not run |
| Far results | 1,000 | 8.8; 1.2, 20.9 | not run | not run |
|  | 200 | 11.1; 1.3, 34.3 | 11.6; 0.7, 23.6 | 11.1; 1.1, 19.5 |
| A merge for each | 1,000 | never; 30.3, 45.6 | 39.2; 0.9, 36.9 | 30.1; 11.6, 41.3 |
|  | 200 | 38.9; 15.9, 49.9 | 23.3; 1.2, 43.2 | 23.9; 0.9, 15.4 |
| Second names | 200 | 42.5; 11.0, 50.3 | 31.8; 17.9, 63.4 | 34.4; 20.0, 61.4 |

No ban that a resident held waited over 29 s. Only the mergers' run without an attack was slower to heal in the median: 6.4 s against 4.0.
Under ancient merges the present rules also gave too many joins parents that a witness lacked. Their first dummy event came after 12.7 s, since it waits for a busy queue until some origin has overdrawn.
We did not trace why honest events waited 43 s under mergers in the longer runs.

## What each change gains

These have 200 residents and 50,000 conflicts, at `f69d9141`, before turns went to the address that had waited longest. That second change was not measured alone.

| Attack | A pull waits for every far event | It goes past them after a second |
|---|---|---|
| None | 15.9; 0.4, 1.0 | 15.9; 0.4, 4.9 |
| Ancient merges | 34.9; 1.8, 20.4 | 36.1; 1.0, 15.7 |
| A merge for each | 57.5; 34.7, 80.1 | 49.0; 22.5, 72.6 |

Among 24 residents under far results, at `f8b706df`, going past halved the median until an honest event had resolved (6.2 to 3.1 s), and made its p99 worse (30.7 to 37.5 s).
So the gain is modest. It stays because a real pull otherwise takes nothing that its leader lists after a thousand merges until it has worked all of them out.

## Wrong guesses

- We expected the present rules to collapse from their own dummy events. Among 1,000 residents a heal took five merges, as with mergers: a dummy event is sent only where an event or a feed wants one.
  They do collapse if each resident is given a merge: 568 honest merges, against 28 with mergers and 87 with the probation.
- We expected mergers to settle the matter. But every resident still pulls and works out all of an attacker's merges, whoever builds on them. And a merger has to let builders pay for what they built on, or it would
  never merge a resident that had given the mergers up. A second name uses that.
- The budget for building on excluded merges refilled four times as fast as that for making them. Honest residents need only the larger burst. The rate let a second name pay for a slow supply for ever, which a test on a slow disk showed.

**What to try next.** The probation, which needs no trusted server and cost nothing without an attack. It still has to spare an honest origin that merges twice amid a flood. And a pull should first work out the far events that its leader builds on.
