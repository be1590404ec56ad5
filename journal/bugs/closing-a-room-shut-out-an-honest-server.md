# Closing a room shut out an honest server whose user was joined and talking

**How it showed.** B's second user joined while A closed the room, and lost. A banned B's first user, and opened the room again. A late message from C brought the join back, and that user talked and changed its name.
When A closed the room once more, B got no more events, although every server showed its user as joined.

**Found by.** A tester of the fix for [a leave that a waiting message undoes](a-waiting-message-undoes-a-leave.md), which had caused it.

**Cause.** A server's removals were ignored only while the room was public. So a [revived join](../../docs/protocol/access.md#joins-that-a-reset-brings-back) lost its rights again when the room was closed, however long it had been in plain sight.

**Fix.** A join is not revived if the newest rule that has replaced a public one descends from the removal, and the user is joined in the state after that rule. The user could have joined just before it anyway.
That the room has been public is not enough, since whoever closed it may not have seen that user.

**Test.** `reading::a_revived_user_stays_if_it_was_joined_when_the_room_was_closed_again`.

**Cost.** Each join rule is read once after a load, back to the last public one, and one more old state is recalled for a join that looks revived.
An honest server still stays out if its join comes back only after the room was closed, or on a branch that the closing did not merge.
