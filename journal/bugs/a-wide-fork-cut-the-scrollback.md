# A wide fork cut honest messages out of everybody's scrollback

**How it showed.** A user without power forked 500 messages and merged them. Paging back to the end then left out all that others had said
before.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A token named the open branches, and was cut to the 400 least IDs, which the attacker chooses.

**Fix.** A resident pages through its log, and its token is a position with a fingerprint. So `messages` also has the branches that nobody
has merged. A member keeps a wide list itself, and puts its hash in the token.

**Test.** `member_timelines::scrolling_back_through_a_wide_fork_loses_nothing`.

**Cost.** New kinds of token. One that a member keeps gets 400 when 8 MiB of newer ones have come, and [at first did after a restart](a-restart-spoilt-a-token-in-a-wide-fork.md).
