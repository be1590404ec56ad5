# Two layouts of the promise check

**The problem.** At `f13052e7` the promise check passed, while a second record check, by a model that tested the whole cluster, failed on most seeds.
The first has a room for each hard case, and Matrix clients in one. The second has every kind of server in every room, and clients that join, leave, invite and moderate.

**The choice.** The second became the layout `mixed` of [the promise check](../tools/promise-check/README.md), under the same command and the same numbers.
One cluster with one judge was not tried. Each judge knows its own servers and what their faults excuse, so a merge would have rewritten most checks, with nothing to
compare the result against. The price is two modules that start servers. On two records of `f13052e7`, the judge before and after the move judged the same number of
cases in each check. They differ in six cases, all excused: five refusals by wiped servers, and one message whose content went with its only disk.

**False alarms.** Four kinds are excused, each only with its evidence in the record. Those two records had neither of the other two kinds, whose rules are
tested only on records written by hand. A fifth excuse, for a message whose content comes late, was taken out after a review: the record shows that a blank copy exists, but not that the reader's server got it.

**Self-tests in CI.** They use fixed records, since the outcome depends on the record. On one of 60 seconds, which is now stored (2 MB), the judge of `staged` caught all 112
planted faults. On one of 25 seconds, tried for its size, it missed the stale member and the member that moves back. Both plants repeat an answer from the middle of the run,
which is a fault only if a ban came later.
