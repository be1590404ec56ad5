# The kick of an earlier join hid a later join's messages

**How it showed.** Moderators on both sides of a partition kicked one user. On one side it joined again, spoke, redacted a message and left. After the heal all servers hid what it had said, and one ignored the redaction.

**Found by.** A tester of [the fix](a-knock-on-a-fork-hides-a-kick.md) that caused it.

**Cause.** Every kick outside the line of a user's entry counted, whichever join it had ended.

**Fix.** The kick of an earlier join in that line does not count.

**Test.** `evading::the_kick_of_an_earlier_join_on_a_fork_hides_nothing_of_a_later_one`.

**Cost.** Where a kicked user can leave and join again on a fork, as in a public room, its displaced kick no longer counts.
