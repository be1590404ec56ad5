# The simulation's checker refused a good certificate

**How it showed.** `roomstate-lab simulate --seed 31401586` said that a certificate on the `history` basis failed. `roomstate verify --create` passed it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The event is a rejected one in room version 11, whose only parent has no parents. Nothing in such a history names the create event, so
[the verifier has to](../../docs/protocol/certificates.md). The checker did not.

**Fix.** The checker names the create event of each room that it has generated. A certificate under any other now fails too.

**Test.** That seed.

**Cost.** None.
