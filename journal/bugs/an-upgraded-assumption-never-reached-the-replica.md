# An assumption from before an upgrade never reached the replica

**How it showed.** An operator made an assumption under `9ed6d44`, upgraded the pair, and lost one disk. The assumption was gone.

**Found by.** A tester of the operator's tools.

**Cause.** The earlier version kept it in the room's file alone. It was moved to `server.db`, which replicas copy, only when somebody asked for it.

**Fix.** Each room reads its assumptions when it is opened.

**Test.** `assuming::an_assumption_that_only_the_room_s_file_has_is_copied_although_nobody_asks`.

**Cost.** Two reads for each room at a start.
