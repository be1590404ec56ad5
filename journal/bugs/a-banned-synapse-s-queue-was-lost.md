# What was queued for a Synapse that we had banned was lost with a disk, or by a move

**How it showed.** That Synapse got neither the last message nor the ban, and stayed in the room in its own eyes.

**Found by.** A model that tested rooms shared with Synapse, and one that tested moves.

**Cause.** The queues are not copied or exported, and only servers with a joined user became followers again.

**Fix.** After a loss or an import, the servers that the newest 1,024 events remove become followers until they have what is due to them.

**Test.** The scenarios `refilled-replica-sends-what-was-queued` and `move-sends-what-was-queued` in `tools/known-issues`.

**Cost.** Such a server may get events again that it has.

**Still open.** After a loss, no follower is sent what lies further back than 1,024 events.
