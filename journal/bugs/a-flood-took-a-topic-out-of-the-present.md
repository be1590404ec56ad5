# A member without power took an entry out of the current state

**How it showed.** A topic lay on a lagging branch, and the current state showed it. After a member had made 16,000 forward extremities, `entry` gave 200 without it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The stand-in for a slow current state kept [the restrictions](a-flood-took-a-ban-out-of-the-present.md), and nothing else that earlier answers had shown.

**Fix.** A room remembers the heads of its last answers, and the stand-in has those that the chosen parents lack. After a start, all forward extremities count as shown.

**Test.** `converging::a_topic_that_the_current_state_has_shown_stays_in_it_however_slow_that_is`.

**Cost.** The answer is 503 with the `whole` link more often: while the whole state is slow, and the stand-in is slow too or would have more than 128 heads.
