# After a known loss, an old export passed for the present

**How it showed.** Nobody had accepted the loss, and the only resident with a lost ban was paused. A server gave the banned user as joined, with `caught_up: true`.

1. Both of a pair were emptied, and an old export was posted to each.
2. In about one run of five it was enough to post it to one.
3. A server without replicas was emptied, started and stopped, and got an old export by `roomstate import`.

**Found by.** A tester of the fix for [replicas that vouched for each other](restored-replicas-vouched-for-each-other.md).

**Cause.** In 1, the second replica already held a part of the room, so the posted create event made it whole there, and it vouched for the first. In 2, a posted room's loss is recorded
just before the room is added. If the replica answered in between, all of that loss's rooms had caught up, since it had none, and the loss ended. In 3, a room that an import added did not take over the folder's loss.

**Fix.** A posted create event makes no room whole while a loss of the whole server is neither accepted nor made good by a replica. The loss of a room that is not held does not end, as was
already so without replicas. A room that is imported, or whose file is copied in, takes over the loss as a posted one does.

**Test.** In `cli/tests/serve/restoring.rs`: `an_export_that_is_posted_to_two_emptied_replicas_waits_for_another_resident`, `the_loss_of_a_room_does_not_end_before_the_room_is_added` and
`an_export_that_is_imported_after_a_loss_waits_for_another_resident`.

**Cost.** Such a room waits for another resident, or for `accept-loss`. After a crash between recording a room's loss and adding the room, the operator has to post it again or accept that loss.
An import into an emptied folder on which no server has run since is still taken to be on purpose, and is no loss.
