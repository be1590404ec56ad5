# A Synapse that left during an outage made a resident take itself for removed

**How it showed.** Synapse's admin spoke and left while a resident was down. The resident got the message, was refused its parent, and only then got the leave. It withdrew its join, and answered sends with 503 for good.

**Found by.** A tester of [the fix](a-kick-behind-a-gap-went-unnoticed.md) that caused it.

**Cause.** A waiting leave of the refusing server's user kept a refusal from being noted, but did not end one that had been.

**Fix.** It does both.

**Test.** `matrix_servers::a_moderator_s_refusal_of_a_gap_ends_when_its_own_leave_comes`.

**Cost.** Sends get 503 between the first refusal and the one after the leave.
