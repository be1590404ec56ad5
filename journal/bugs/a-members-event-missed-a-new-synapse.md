# A member's event never reached a Synapse that its resident had not heard of yet

**How it showed.** A Synapse joined through a resident that then went down. A member spoke at once, through a witness that learnt of the Synapse a moment later.
The Synapse never got the message. `interop` showed it on a busy machine, once members gave their events to witnesses.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A resident noted which events it must pass on only while it knew of a server that speaks only Matrix.

**Fix.** It always notes the last 4,096, and a server that it learns of late gets its share of them.

**Test.** The step "a member's events reach Synapse through any resident" of `roomstate-lab interop`.

**Cost.** One more small row in the commit of each join and each member's event.
