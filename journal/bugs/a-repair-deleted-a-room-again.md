# A repair of `server.db` deleted a room that the operator had brought back

**How it showed.** A room was deleted, brought back and written to. After a crash, one sector of `server.db-wal` was zeroed. The next start removed the room's intact file.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The damaged frame had the undoing of the deletion. The repair read the page before it, which still had the deletion, and kept the later page that listed the room. That looks like a deletion which has yet to be carried out.

**Fix.** A repair drops the deletion of every room whose file is there. Such a deletion was undone, or never acknowledged, or comes back from a replica.

**Test.** `a_repair_does_not_delete_a_room_again_that_was_brought_back` in the store's `damage.rs`.

**Cost.** A deletion that a crash has interrupted must be repeated if `server.db` is damaged too.
