# After a lost disk, a posted export passed for the present

**How it showed.** A server without replicas lost its disk, and knew it. Nobody accepted that. The operator posted last night's export, and the server at once gave a banned user as joined, with `caught_up: true`, and 404 for its own later message. A backup of the same moment answered 503.

**Found by.** A tester of the operator's tools.

**Cause.** An emptied folder has no room to wait for, so its loss counts as caught up at once. A room that the operator posted then began as current.

**Fix.** While a loss that may have taken rooms is not accepted, and no replica could make it good, a posted room gets a known loss of its own. It then catches up as a restored one does, also after a restart.

**Test.** `an_export_that_is_posted_after_a_loss_waits_for_another_resident_or_the_operator` in `cli/tests/serve/restoring.rs`.

**Cost.** Until the loss is accepted, that holds for a room that is really new as well, and `/ready` is 503 while it waits. An export that is posted after a deletion or an accepted loss is still taken at the operator's word.
