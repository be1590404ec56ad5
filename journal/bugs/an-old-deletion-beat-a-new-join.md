# An old deletion came back from a replica, and took a room that was in use again

**How it showed.** A server deleted a room. Later it lost its disk while its replica was down, and the operator accepted that. It joined the room again, or was posted its export, and acknowledged messages. When the replica was back, the server deleted the room. With `copies = 0` the messages were gone for good.

**Found by.** A tester of the operator's tools.

**Cause.** The later of two versions of a row wins, but a join, a post and an undoing wrote a new version only if this disk knew of the deletion.

**Fix.** They always write one, as the offline import did. So does giving up a replica, for each room that is held then, since an old backup may have brought it back.

**Test.** `a_deletion_that_comes_back_late_spares_the_rooms_that_were_wanted_since` in `cli/tests/serve/deleting.rs`.

**Cost.** One more commit of `server.db` for each of those. A room that a backup has brought back has to be deleted again if the replica that knew better was given up. A room that another replica hands over only after that is not covered.
