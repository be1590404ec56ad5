# A join that was left waiting while a room caught up outlasted its server's ban

**How it showed.** A member had left a message waiting for a second user's join. It handed that join over, without its parent, while the server was recovering from an old disk. It was banned later, the parent came, and it read new messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A room that is catching up takes its history unmetered. Nothing noted who had brought a waiting event, so the join counted as the operator's and was not [judged again](a-waiting-join-outlasts-a-ban.md).

**Fix.** Such a join gets an entry in the ledger, like any that was fetched, but takes up no allowance. A room that is not whole yet is left as it was: a join through a Matrix server has most of its history waiting.
[What a hostile contact leaves then](a-join-from-a-contact-outlasts-a-ban.md) is judged too, once the room is whole.

**Test.** `matrix_servers::a_join_that_was_left_waiting_while_the_room_caught_up_is_judged_again`.

**Cost.** Such a join wakes within its deliverer's budget, and expires if nothing cites it.
