# A member that was restarted without witnesses denied its own events

**How it showed.** A member was restarted with settings that named no witnesses. It was ready, and answered 404 for a message that it had acknowledged. Only its log said why.

**Found by.** A tester of the operator's tools.

**Cause.** A membership cannot go on without witnesses, so the start skipped it, and the room looked unknown. For the same reason a deletion left the membership's rows behind.

**Fix.** The start remembers such rooms. They answer 503 with the way out, and a deletion or a new join erases their rows.

**Test.** `a_member_that_is_restarted_without_witnesses_denies_nothing_until_its_room_is_deleted` in `cli/tests/serve/member_safety.rs`.

**Cost.** None.
