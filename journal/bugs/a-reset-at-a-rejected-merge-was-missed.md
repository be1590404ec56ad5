# `audit` missed a reset if the merging event was rejected

**How it showed.** A rejected event merged the present with an old parent, and an accepted one built on it. The ban was
gone, and the audit found nothing.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The search skipped rejected events, and their child has the state of its only parent.

**Fix.** An accepted event brings in its rejected ancestors, also through further rejected ones, each once.

**Test.** `crates/explain/tests/explain/resets.rs`:
`a_reset_at_a_rejected_merge_counts_once_an_accepted_event_descends_from_it`.

**Cost.** None.
