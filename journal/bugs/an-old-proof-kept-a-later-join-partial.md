# The proof of a purged room kept a later join partial

**How it showed.** A room was purged while its members were fetched. A later, unverified join waited for the absent witness.

**Found by.** A model that tested the Synapse module.

**Cause.** A proof was forgotten only after success, and counted for every event of its room.

**Fix.** A join of a room that is not partial first drops that room's proofs.

**Test.** The scenario `old-proof-holds-up-no-unverified-join`.

**Cost.** None.
