# `auto_join` left a member as it was, and stopped following upgrades

**How it showed.** It did nothing in a room of which the server was a member. It never followed a corrected tombstone, nor any upgrade once its first room was deleted.

**Found by.** Models that tested rooms shared with Synapse, and followed up leads.

**Cause.** Any stored join satisfied it, it read each tombstone once, and it needed every room of the chain at each start.

**Fix.** It takes a stored join on to `resident`, goes on watching each room, and stores where each tombstone has led.

**Test.** The scenarios `auto-join-makes-a-member-a-resident`, `auto-join-follows-a-corrected-upgrade` and `auto-join-goes-on-after-its-first-room-is-deleted`.

**Cost.** A row for each upgrade, which replicas do not copy.
