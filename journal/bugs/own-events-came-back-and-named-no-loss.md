# A server got its own lost events back, and named no loss

**How it showed.** A whole machine without replicas was put back to before one of its messages. It pulled that message from another resident, and its status named no loss, although whatever nobody else had was gone.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Only the endpoint `overlooked` looked for our own events, and it is used only by a server that we refuse.

**Fix.** The door does it, for every way in. An event that a whole room lacks, and that we made under our present key, is a loss. It must be dated after the room was first held here, after our last event as a member, and after the last named loss, so that nobody can replay one.

**Test.** `catching_up::an_own_event_that_comes_back_by_a_pull_names_a_loss_once`.

**Cost.** The new table `own events since`: one commit when a room is first held, and a row in the commit of each event that a member makes.
