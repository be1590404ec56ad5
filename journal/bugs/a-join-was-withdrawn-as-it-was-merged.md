# A join was withdrawn for a second, although nothing had undone it

**How it showed.** In one run of the promise check, seed 5130308, a newcomer that had become a resident 13 ms before said that state resolution had undone its
join. The room had always been public.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** While a backlog comes in, a room keeps its chosen parents. A newcomer had chosen the create event, and could be caught up while it still
expected more of its backlog, as when its contact was amid one too. For up to 6 seconds its present was then the empty room, which no join passes.

At first this was put down to a timer that ends between two questions of one job, and their order was changed. The bug could still be shown after that.
The order is kept, but no test shows that it matters. Any failure of the check, and not only a refusal, also counted as the loss of the membership.

**Fix.** A room that has caught up chooses its parents anew. Only a refusal withdraws a join, and after any other failure the check is repeated.

**Test.** `member_joins::a_join_is_not_taken_for_undone_while_the_parents_are_from_before_a_backlog` and `a_join_is_not_taken_for_undone_because_its_check_cannot_read_the_invite`.

**Cost.** None.
