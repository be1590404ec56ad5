# A request for a join never ended if its user left during stage 2

**How it showed.** The stream was still open after 100 seconds, at `verified` and `withdrawn: left`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** It ended only on `error`, which a leave does not set, and residents refuse the chunks from then on.

**Fix.** Any withdrawal ends the stream, and stops stage 2.

**Test.** `member_joins::a_request_for_the_whole_state_ends_when_its_user_leaves`.

**Cost.** None.
