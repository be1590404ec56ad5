# A kicked moderator got a redaction obeyed by repeating its join on a fork

**How it showed.** It signed a second join on its old invite, and then a redaction, a leave and a knock. The admin's message was erased.

**Found by.** A tester of [the fix](the-kick-of-an-earlier-join-hid-later-messages.md) that caused it.

**Cause.** That fix dropped the kicks of every other join, also of a concurrent one.

**Fix.** A kick is dropped only if the join that it has ended is an earlier one in the entry's own line.

**Test.** `evading::a_kicked_user_gets_nothing_past_its_kick_by_repeating_its_join_on_a_fork`.

**Cost.** None.
