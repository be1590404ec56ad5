# A new join missed a replica's deletion, or undid a later one

**How it showed.** Every send got 429 after a join, if only the other replica had deleted the room, or if that was upgraded after the join. And a replica that had been down during a join got the room back after its operator had deleted it anew.

**Found by.** A model that tested the operator's tools.

**Cause.** The joining server told its replicas only of a room that it had deleted itself. Its message named no deletion, and an earlier version answered it with 200.

**Fix.** The message is gone. A join stores a row for each replica whose copied rows show a deletion, with that deletion's version. The replica keeps that row like any other, under any version, and ends its deletion if that is still the one named. Repeating a deletion gives it a new version.

**Test.** The scenarios `join-of-another-replica-ends-the-refusal`, `join-amid-an-upgrade-ends-the-refusal` and `earlier-join-undoes-no-later-deletion`.

**Cost.** A small row for each such join and replica, which is never removed. A deletion that has not reached the joining server stands, and the refusal names `--undo`.
