# After the upgrade, an old deletion destroyed a room that had been restored and used since

**How it showed.** The room was deleted on two replicas, and restored on one under f13052e7. When the other returned after the upgrade, it went with all its newer events.

**Found by.** A model that tested the operator's tools.

**Cause.** The upgrade's mark had the version of the folder's last copied row, which neither a restore nor a message raises. So the folder passed for a snapshot from before the deletion.

**Fix.** That version has stored, for each room, when it last began to catch up after a loss. The mark is now at least that new.

**What else was weighed.** The date of the room's newest own event would take a pass over every room's file at the upgrade.

**Test.** The scenario `restored-room-outlasts-the-upgrade`, and its sibling without a pause, in which the replica [raises the loss again](a-returning-replica-raised-an-accepted-loss-again.md).

**Cost.** A clock can only spare a room by this. A folder that 16bdcdfd has converted keeps its mark, and a clock that was behind at the restore still loses the room.
