# A stand-in for a member acknowledged a further user's repeated join without a copy

**How it showed.** Cut off, it refused the join with 429, and gave the same request 200.

**Found by.** A model that tested the core.

**Cause.** For a join that was in force it asked only its replicas.

**Fix.** It also has another resident save it, as for any other event.

**Test.** The scenario `repeated-join-is-not-acknowledged-without-a-copy` in `tools/known-issues`.

**Cost.** A round trip.
