# A parked event, and the events that a join quotes, keep redacted words

**How it showed.** A message that was parked for want of a key was redacted, and its words stayed in `server.db`. So did a further field of redacted join rules at a server that had joined under them, and that join's status still gave it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A redaction is obeyed in the room's file, and these copies lie outside it. A join quotes the join rules and its user's own membership, besides events that are never stripped.

**Fix.** A redaction's reach depends only on its target's ID and server, which a parked event shows without its key. So each parked event that an obeyed redaction reaches is replaced by its redacted
copy, for which its signatures hold too. A join's record is rewritten in the same way, by a member's timeline or by the room, and the replicas take the new version and scrub the old one.
If the join's certificate holds the words it is dropped, since only its sender could sign another. An honest sender's has none, because it quotes redacted copies, and the status's `history` link gives a certificate in any case.

**Test.** `redacting::a_parked_event_is_erased_before_or_after_its_redaction_and_still_enters_its_room` and `redacting::the_events_that_a_join_quotes_are_erased_at_members_residents_and_their_replicas`.

**Cost.** After such a redaction a join's status may have no `certificate`. While events are parked, their rooms are asked about them once a second.
