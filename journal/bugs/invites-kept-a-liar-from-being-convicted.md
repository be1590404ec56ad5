# Seventeen third-party invites made a lie impossible to convict

**How it showed.** A member without power offered 1,030 keys, redeemed the offer 17 times on a fork, and signed a false state for the merge
of that fork. The dispute ended with `the event is too far from the anchors`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A verifier counted all of an offer's keys whenever it read the offer, against a limit of 16,384, since it might have to try each.
Residents have no such limit.

**Fix.** A fraud proof that would pass that limit names the key that signed each invite. The verifier checks that one signature, and counts
only the invites without one.

**Test.** `invites::a_lie_about_a_merge_of_many_invites_is_convicted_by_a_proof_that_names_their_signers`.

**Cost.** Such a proof has one more list at its end, which older verifiers refuse. All other proofs are as they were. A `checkpoint` or
`witnesses` certificate keeps the limit, and past it an answer has the `history` link.
