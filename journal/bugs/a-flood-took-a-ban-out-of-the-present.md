# A member without power took a ban out of the current state

**How it showed.** A ban lay on a lagging branch, and the current state showed it. After a member had made 16,000 forward extremities, it showed the user as joined.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** When the whole state was slow, the answer fell back to the chosen parents, without the restrictions that they lack.

**Fix.** The stand-in has those restrictions among its heads. If that state is slow too, the answer is 503 with the `whole` link.

**Test.** `converging::a_ban_on_a_lagging_branch_stays_in_the_current_state_however_slow_that_is`.

**Cost.** Such an answer can take twice as long, or be a 503.
