# After a heal, a timeline skipped newcomers' messages, and showed one that evaded a kick

**How it showed.** On a far branch a user joined and talked, and the room was closed. The timeline skipped the message. If the
user was kicked instead, a message beside that kick was shown.

**Found by.** A model that held a record of all clients under faults against the promises.

**Cause.** An unmerged join was put on top of all restrictions. There it failed under a join rule that came after it, and passed
as a new join after the kick that had replaced it.

**Fix.** A membership that a restriction in force has replaced no longer counts, also for new events. A timeline shows a message
that passes without the join rules which descend from it. Obeyed redactions are shown ahead of a merge like messages.

**Test.** `tools/known-issues`: `timeline-has-what-messages-has`, `resident-hides-what-evades-a-kick`.

**Cost.** A replay of the restrictions for each such message.
