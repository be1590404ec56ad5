# A client kept invites and rooms that had gone with a disk

**How it showed.** After a restore, a client showed an invite for good. Accepting it got 404, and declining it 403. So it was with a join that a replica had refused for want of copies before it lost its disk.

**Found by.** The promise check's layout `mixed`, seeds 3, 12 and 77413.

**Cause.** Nothing but the client knew of the room, and `/sync` cannot say that a list is complete.

**Fix.** `next_batch` names the user's eight newest rooms and invites. If its stream is lost, those that have no sign of the user get a stand-in leave. A doubt about any room spares all joins, or a forged token would tell a stranger which room is in trouble.

**Test.** `sync-takes-back-an-invite-that-went-with-an-old-disk` and `sync-takes-back-a-room-that-went-with-an-old-disk` in `tools/known-issues`.

**Cost.** Tokens of up to 550 characters, which earlier versions refuse. An invite that still stands in its room is taken back too, as a fresh sync would lack it.
