# A member's second message passes its witness's guard at a gap, and undoes a join on Synapse

**How it shows.** Within a gap a user joins and the room is closed. One message of a member is put off or refused. Two in a row, or five at once, get through, and Synapse's merge undoes the join.

**Found by.** A model that tested the fixes to gaps.

**Cause.** A member calls every event of its outbox but the last committed, and the witness takes those before it looks for a reset.

**Open.** No fix was tried. The guard should be skipped only for events that may have been acknowledged, and the member must then be able to give up a chain that nobody has saved.
The same way around the guard lets a member's ban get past its own message that was put off.

**Test.** The scenarios `member-s-second-message-behind-a-gap-undoes-no-join` and `member-s-messages-at-once-beyond-a-gap-undo-no-join` are expected to fail.
