# During a slow heal, a demotion lifted bans that the server had shown for over 30 seconds

**How it showed.** In a large room a member flooded while an honest moderator banned. The admin demoted that moderator 35 seconds after the first ban had been shown. After the merge none of 21 bans was left.

**Found by.** A tester of [the removal of the wait for a heal](a-moderator-s-backlog-stops-messages.md), which had caused it.

**Cause.** All new events then stayed on our side of a heal. Before, a restriction had merged the overdue bans.

**Fix.** It does so again, in `Parents::for_restriction`.

**Test.** `a_restriction_descends_from_the_bans_of_a_slow_backlog_all_the_same` in `crates/protocol/src/parents/tests.rs`.

**Cost.** A ban or demotion that is made after the 29th second of a heal merges the part that has come, as it did before.
