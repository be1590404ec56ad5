# `audit` passes some damaged databases, and blames some sound ones whose power levels were pruned

**How it showed.** On real Synapse databases, `audit` and `diff` exit with 0 if a forward extremity is moved back by one message. So they do if the current
state and the local members are lost together with the extremities or the names in `users`. After redacted power levels have been pruned, `audit` reports
`wrong_state` for a topic by a guest whose invite a merge drops, and missing rows if a merge drops the last local join.

**Cause.** By reading: the test for [a room that was left](an-audit-takes-a-damaged-room-for-a-left-one.md) believes the stored extremities, and ignores
pruning.

**Fix.** None has been tried yet.

**Test.** None so far.

**Cost.** None.
