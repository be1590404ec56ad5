# A folder that was put back still answered 404 for a later join, and for a later room once it had a replica

**How it showed.** `GET /rooms/{room}/join` and `join/state` gave 404 for a join that the folder had lost. And a server that was given a new replica before its loss was accepted
gave 404 for the room as well.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Joins were looked up past the check for lost rooms. That check asked whether the server has replicas now, though a new one cannot know what it had.

**Fix.** Joins go through the same check. A loss records whether the server was alone when it counted as recovered.
That left out a replica that was added at the very start which noticed the loss. So a replica now counts only if it knew the lost disk: it holds one of that server's disk generations,
and the note of the folder's age [still names it](replicas-were-misjudged-after-a-loss.md). The loss names the others before they get a generation, or a restart would make them look old.
A loss that replaces an earlier one keeps what that had recorded. A backup gets 503 in the same cases.

**Test.** `catching_up::an_old_folder_denies_no_room_that_came_later_until_its_loss_is_accepted`, `a_new_replica_does_not_make_a_server_deny_a_room_that_it_lost_alone`, and the three tests after it.

**Cost.** A stored loss has two new fields, which earlier versions ignore, and `age_notes` has a file `replicas`. If all replicas lose their disks together, unknown rooms get 503 until `roomstate accept-loss`.
A replica that was removed, and comes back with its old disk just when the folder and its note are both lost, looks like one that never left. That is more lost disks than `copies`, and no fix is possible: the replica holds just what it would after an ordinary loss, which must need no operator.
The local API [now says that it cannot tell](a-lost-machine-denied-a-room-that-no-replica-knew.md).
