# Testing an incremental resolver against a plain one

**The problem.** The real resolver walks no auth chain, and moves a finished merge to new parents by replaying
only what changed. Its mistakes would be stale caches, which show only when similar large merges follow each
other. Synapse is the judge, but needs Python and a database.

**The decision.** Tests compare it with a plain reference resolver, now in `testkit`. That keeps a whole state map at
each event and walks every chain, in the order of the specification's text. It shares only the authorisation rules with
the real resolver. It gives all 13 of ruma's expected states, with their events rebuilt so that the real IDs sort as the
made-up ones do.

    cargo test -p roomstate-resolve --test resolver

compares verdict, state and a state hash made from scratch at every event. It then delivers each room again
in five ways (without reuse, reversed, shuffled, forks in turn, late auth events), with repeats, redacted
copies, restores and queries at random points, and expects the same seals.

## It passed at once, so we doubted it

The first run found no bug in the resolver. To learn whether it could have, we removed by hand, one at a
time, each line that keeps reused work fresh.

| Line removed | Caught by hostile rooms | by partitioned rooms |
|---|---|---|
| Replay the readers of a changed key | yes | yes |
| Replay what those read in turn | yes | yes |
| Replay everything under new power levels or join rules | yes | yes |
| Forget mainline positions | yes | yes |
| Replay where the power phase came out differently | yes | yes |
| Replay events that changed phase | yes | yes |
| Keep the oldest value in a saved change | yes | yes |
| Subgraph: follow paths through settings | yes | yes |
| Redo the power phase when an ancestor enters or leaves | no | yes |
| Subgraph: forget the memo when its ends change | no | yes |
| Subgraph: forget the floors likewise | no | yes |
| Subgraph: revisit events likewise | no | yes |
| Subgraph: follow paths through other users | no | yes |
| Redo the power phase when an unconflicted entry that it read changes | no | **not at first** |
| Subgraph: forget hints when new settings arrive | no | **no** |

Small hostile rooms miss 7 of the 15, so agreeing with Synapse on them says little about reuse.

**The wrong guess** was that bans, kicks and power changes on either side between merges cover everything.
They all change *conflicted* entries. The last two mistakes need news that reaches *every* side, such as a
moderator's leave that nobody disputes. Random news of that kind catches the first. The second needs five
things to coincide, and has a room written for it (`room_with_new_path_to_old_conflict`). Both lines were
right in the resolver; only the tests lacked them.

Whoever adds a cache to the resolver should remove its invalidation once, and see these tests fail.

## A longer run

With `ROOMSTATE_SOAK=40` at commit `9057d0e`: 12,000 hostile rooms, 2,160 partitioned ones and 280 of the
benchmarks' shapes, each in six orders. No difference, in 489 s on five threads.
