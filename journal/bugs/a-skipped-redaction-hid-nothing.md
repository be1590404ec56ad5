# A redaction between two gaps was never obeyed

**How it showed.** A crossing skipped a redaction that the server held, and its target's words were still given.

**Found by.** A model that held the documented limits against the promises.

**Cause.** Only events with a state were judged.

**Fix.** A skipped redaction hides its target if its sender could redact that now.

**Test.** `across_gaps::a_redaction_that_is_skipped_between_two_gaps_hides_its_target`.

**Cost.** Each skipped event is read once after a start.

This is now a case of [the rule for all waiting redactions](a-waiting-redaction-hid-nothing.md).
