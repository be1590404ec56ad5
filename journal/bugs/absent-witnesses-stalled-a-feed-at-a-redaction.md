# Absent witnesses stalled a member's whole feed at a kicked moderator's redaction

**How it showed.** By reading, the feed waited for as long as too few witnesses judged it.

**Found by.** The documents listed it.

**Cause.** The question was part of taking the frame.

**Fix.** The frame waits for 600 ms. After that the redaction is stored without effect, and judged in [a second look](a-member-showed-a-message-that-evades-a-ban.md).

**Test.** `undone_kicks::a_feed_goes_on_while_the_witnesses_do_not_judge_a_redaction`.

**Cost.** None.

**What remains.** `threshold` lying witnesses decide such a redaction, as they could decide the state.
