# A member that had become a resident to check the notaries acknowledged events on its own disk alone

**How it showed.** A server joined with `until: verified` on a room's only notary, and became a resident seconds later. Cut off, it acknowledged a message, and lost that
with its disk.

**Found by.** A model that tested joins and members.

**Cause.** [An earlier fix](a-server-that-asked-to-be-a-member-lost-an-event.md) set a flag in stage 1. Four other places raised the join's last stage without it.

**Fix.** `Goal` in `join/goal.rs` holds the last stage, and has two ways to raise it: a request, and `reside_unasked`, which keeps a member's durability.

**Test.** The scenario `server-meant-as-a-member-loses-no-event-with-its-disk` in `tools/known-issues`. `join::goal` has the table.

**Cost.** Such a server's sends take a round trip, and get 429 while no other resident is in reach. A server that an earlier version has made a resident in this way lacks
the note.
