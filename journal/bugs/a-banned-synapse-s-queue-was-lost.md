# What was queued for a Synapse that we had banned was lost with a disk, or by a move

**How it showed.** That Synapse got neither the last message nor the ban, and stayed in the room in its own eyes.

**Found by.** A model that tested rooms shared with Synapse, and one that tested moves.

**Cause.** The queues are not copied or exported, and only servers with a joined user became followers again.

**Fix.** After a loss or an import, the servers that the newest 1,024 events remove become followers until they have what is due to them.

**Test.** The scenarios `refilled-replica-sends-what-was-queued` and `move-sends-what-was-queued` in `tools/known-issues`.

**Cost.** Such a server may get events again that it has.

## Longer queues

That fix sent nothing from further back than 1,024 events. Of 1,100 messages, Synapse never got the first 67.

**Fix.** A place that was guessed is marked so. Before anything is sent, the follower is asked for its forward extremities, and the place goes back to our oldest event that lies behind neither those nor an event of the follower's.
A server that our users have removed in the last week is recalled however much has come since.

**What else was weighed.** Sending all again, or going back for as long as `GET /event` gives 404, would queue everything that Synapse has purged before the new events. Neither was built.

**Test.** The scenario `move-sends-a-long-backlog`.

**Cost.** Three requests for each follower after a move. One that names no forward extremities gets all our events since its own last one.
