# The guide's steps for deleting a room destroyed acknowledged events that had not left yet

**How it showed.** A user left, and the operator deleted the room at once. The leave was then on no disk, and the user stayed joined everywhere else. With the other server down, earlier messages went too.

**Found by.** A model that followed up the leads of other testers.

**Cause.** A deletion never asked whether our events had reached anybody.

**Fix.** It waits up to 10 seconds until every Matrix server has taken what is due to it, and some known resident has shown that it has each of our users' events. A resident shows that by its forward extremities, by building on the event, or by giving it back. Otherwise the answer is 409 with the number, and `--force` overrides that.

**Test.** The scenario `deletion-drops-no-acknowledged-leave`, and `deleting::a_deletion_counts_the_events_that_it_would_destroy_and_can_be_forced`.

**Cost.** Deleting a room whose other servers are gone may take `--force`. The number is an upper bound. A send that races it was [counted only later](a-deletion-did-not-count-a-racing-send.md).
