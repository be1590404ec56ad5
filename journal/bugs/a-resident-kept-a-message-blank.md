# A resident kept a message blank for minutes or days, although others had it whole

**How it showed.** A resident pulled a message just after a redaction that was then lost, or got a relay's redacted copy first.
Two minutes later it still gave the message without content.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** It asked one random resident for 128 random redacted copies, after pauses that grew to ten minutes. A resident that had
the same blank wasted the turn, and messages that the history visibility hides stayed among the candidates for ever.

**Fix.** `sync/whole_copies.rs` leaves out what is hidden from us, asks first for what it has asked for least, and asks each
holder in turn. It goes on at once while that brings content, and pauses for a minute at most.

**Test.** `blanking::hidden_history_does_not_keep_a_blank_message_from_being_fetched`.

**Cost.** A room with content that nobody has asks up to eight residents for up to 128 events each minute. After a start, each
redacted message in a room with hidden history costs one look at its state.
