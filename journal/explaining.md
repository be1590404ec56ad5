# Explaining a merge

**The problem.** Communities have left rooms because nobody could say why the state had reset. An explanation is worth something
only if it is what the resolver really did, and it must not hold up joins.

**The decision.** The resolver itself runs again with a tracer attached, on a copy of just the conflict and on another thread. A
second, talkative resolver was ruled out from the start, because it would explain its own bugs.

Figures are from `roomstate-lab bench explaining --scale 1` (2,216,895 events, each server on one core), run three
times on a machine whose load average was as high as 145.

## A tracer that compiles to nothing

The verdict, the two sorts and the replay take a `Tracer` with three methods: *ordered*, *read*, *decided*. Everywhere
but in an explanation it is `()`. Recording at the `World`, as the prover does, would have needed no change to the
resolver, but a world sees reads and not why they were made: no order, no ranks, no verdicts.

Instructions for resolving a room of 110,749 events twice, parsing subtracted (`valgrind --tool=cachegrind` on a loop
over `History::add`): 5,463 million before and 5,470 million after, so 0.12% more. The one thing added for everybody is
a number on each vertex of the power sort: how many events had been sorted when it became ready.

That number is there because comparing two ranks is not enough. In Kahn's algorithm the later event may have the better
rank and have waited for an event that it cites. With it, the tie-break is exact at no further cost: if the winner was
ready when the loser was taken, their ranks decided; otherwise the event that released it did.

The room resolves a heal incrementally, so the merge that ran for an event may have replayed ten events of 80,000. The
explanation starts afresh. That makes it the same in any order of arrival (the tests compare), and a check on the store.

## Not holding the room

A room does one thing at a time. As one job, even at the lowest priority, the heal's explanation would hold it for up to
0.6 to 0.9 s, and a head merged with an ancient event for up to 9 to 12 s. Three ways round that were weighed, and only
the last was built:

- *Give way from inside the world's reads*, by running waiting joins there. It would make the worker re-entrant, with a
  commit in the middle of a job, and a sort of a million events makes no reads.
- *A world on another thread that asks the room on a miss.* A blocked thread would wait for a task, which the
  simulation cannot replay, and the walk for the conflicted subgraph misses one event at a time.
- *Copy all that the merge can read, and then resolve.* That set is closed: where the parents differ, those events'
  auth chains, and the entries for their auth keys. So there are no misses, and the crate needs no I/O.

| | Replayed | Takes | The longest wait of another request |
|---|---|---|---|
| The heal | 80,713 | 713, 719, 915 ms | 52, 63, 56 ms |
| The heal again | 80,713 | 650, 619, 763 ms | 14, 12, 10 ms |
| A head with an ancient event | 1,998,414 | 9.1, 9.4, 11.8 s | 91, 83, 94 ms |

The median wait was 0.3 to 0.5 ms throughout. The other request is a question about a state, not a real join. What is
left is the one job that recalls the parents' states and diffs them, which was not cut into pieces. The copy's memory
follows the conflict, and was not measured.

## What is a state reset?

"The state went backwards" flags every ban that does its job: the banned user's topic goes, and the old one returns. So
a refused event is judged once more with whatever it read *from another branch* put back to what it cites. If it then
passes, it was overruled, and the cause can be named. If not, its own branch's past or future refused it, and that is a
reset. "Backwards" follows the entry that each event replaced, which the history keeps anyway, so no ancestry is walked.

A wrong guess: I also counted any winner that no parent holds. The tests on hostile and hand-made rooms passed. The first
generated heal that I read had one reset among 2,229 keys, and it was false: a user had renamed and was then banned by a
moderator whom the other side had demoted. The ban falls and the rename wins, which is in neither parent and is the
newest valid entry. Now such a winner counts only if it is on nobody's chain of replacements.

One verdict may surprise. If a user is banned on one branch while changing the topic on the other, their *earlier* topic
is replayed too and falls, and the room has none. That is called a reset, since the banning branch had that topic.

## Which merge?

An operator sees that the join rules are old. They do not know the event, so `--at` alone would not have helped them.
With a key, one sweep back marks what the place descends from and the present entry does not; a change of that key
there was dropped somewhere. Galloping forwards from it finds where. Asking an old state for an entry means recalling
it, so `History::holds` reads the state's chain of changes instead. Sweeping all 2.2 million events took 0.13 to 0.21 s
in pieces, and no other request waited more than 10 ms.
