# A lie about a merge beyond a certificate's limits convicts nobody

**How it shows.** A dispute finds the wrong step, and no fraud proof can be made of it. The lie still needs `threshold` witnesses to be believed.

**Found by.** [Attacking the certificates](../attacking-the-certificates.md#still-open).

**Cause.** A fraud proof replays one whole step, and a verifier limits what a stranger's proof may cost it.

**Why it is open.** Raising the limits would let anybody exhaust a verifier. Bisecting within a merge needs witnesses that sign its intermediate results, which is a new protocol. Neither was built.

**Test.** `a_lie_about_a_merge_beyond_the_limits_is_convicted`, in `certificate`, is expected to fail. It exceeds the limit on bytes, which takes far fewer events than that on nodes.

Nor can a false attestation be convicted. It is about a state beyond a gap, which no events in reach determine.
