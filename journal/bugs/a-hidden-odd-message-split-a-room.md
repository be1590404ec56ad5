# A member split a room that hides its history, with a message that counts only as a whole copy

**How it showed.** Under `joined` visibility, an `m.room.power_levels` or `m.room.third_party_invite` without a state key stopped residents
and newcomers at `some events have no usable copy`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The sender redacted whatever had no state key. The receiver went by the type, and threw that copy away.

**Fix.** An event that counts only as a whole copy is never hidden. Narrowing that rule to state events would have changed the copies in
certificates.

**Test.** `odd_inputs::an_event_that_counts_only_whole_is_not_hidden_from_a_newcomer`.

**Cost.** A later server in the room can read such an event, as it can any state event.
