# Whether a replica knew a lost disk was misjudged, both ways

**How it showed.** Two idle replicas got empty disks in turn, within seconds. Nothing was lost, but the second refused backups and unknown rooms until `accept-loss`. And two servers gave 404 for a room that they had lost: one went back to a former replica after the loss, and one lost its disk a second time, after it had got its first replica.

**Found by.** A tester of the fix for [an old folder that denied its later joins](an-old-folder-denied-its-later-joins.md).

**Cause.** A refilled server was ready before the other's next request had brought that one's disk generation. The note outside the folder said only whether the server had run without any replica, and went as soon as it had one.

**Fix.** A whole list of rooms comes with the answering server's generation. The note names the replicas that can list all rooms: a start drops those that are off the list, and it names none while a loss that none of them knew is not accepted.

**Test.** The last three tests in `cli/tests/serve/restoring.rs`.

**Cost.** The list of rooms has the new field `own_generation`. A server that is started once with a wrong list, and loses its disk before all have agreed again, needs `accept-loss` to deny unknown rooms.
