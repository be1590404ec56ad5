# A stranger can have rejected events stored in a room that cannot tell who is in it

**How it showed.** A room had an assumption. A server without a user sent a chain of 50 messages that began in the gap. When the gap closed, 49 were stored as rejected, and were in the export. SECURITY.md promises that a stranger adds only valid membership events and their ancestors. No state changed.

**Cause.** Such a room acknowledges anybody's waiting events, since the sender may have joined in the gap. An acknowledged event [is kept while another cites it](a-relayed-event-was-dropped-although-cited.md), and the stranger cites its own. A room that is being joined has the same rule. A join that began as a member's took none of these events, since a member passes over transactions.

**Fix.** None yet. Counting a citation only if the deliverer has had a user in the room was tried first. It dropped acknowledged events that a member had built on, which is worse, and it does not stop a stranger that sends the child before the parent. What is left to try is to acknowledge nothing from a server that the room has never heard of, and to count only the citations of acknowledged events. An honest server that has joined in the gap would then have to send its events again.

**Test.** `tools/known-issues/remainders.py`: `stranger-adds-nothing-to-a-room-with-assumptions`, which is expected to fail.

**Cost.** None.
