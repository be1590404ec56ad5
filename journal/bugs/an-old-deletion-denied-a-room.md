# A restored server denied a room that its backup lists as deleted

**How it showed.** A room was deleted, a backup was taken, and the room was joined again. After a restore its acknowledged events got 404: for good without replicas, and else for as long as a replica was down.

**Found by.** A tester of the operator's tools.

**Cause.** A deletion was believed before the list of rooms was, although it is on the same old disk.

**Fix.** A deleted room gets 503 whenever an unknown one does.

**Test.** `deleting::the_deletion_in_an_old_folder_denies_no_room_until_the_loss_is_accepted` and `a_deleted_room_is_not_denied_before_the_replicas_are_heard`.

**Cost.** A deleted room gets 503 in place of 404 after a start until the replicas are heard, and after a loss until that is made good or accepted.
