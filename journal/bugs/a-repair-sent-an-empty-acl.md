# A repair told the admin to send an ACL that denies every server

**How it showed.** The source had only a redacted copy of the ACL that was undone, and the advice was to send `{}`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The repair took the lost event's content without asking whether the copy was whole.

**Fix.** A redacted copy gives no repair, and the audit and the inspector say that its content is unknown. Memberships
keep theirs, since redaction keeps `membership`.

**Test.** `crates/explain/tests/explain/resets.rs`: `a_redacted_copy_gives_no_repair_unless_it_is_a_membership`.

**Cost.** None.
