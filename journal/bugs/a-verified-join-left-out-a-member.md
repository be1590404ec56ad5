# A verified join left out a member that every Synapse has

**How it showed.** In version 10, a plain user had invited somebody while the power levels were redacted. Synapse accepts that, and roomstate does not. The module stored the witness's state, and called it verified.

**Found by.** A model that tested the Synapse module.

**Cause.** Every difference from the signed state was taken for the contact's fault.

**Fix.** With its proof a witness lists the rejected invites that cite redacted power levels, and all that rests on them. Where all signers list an event, the contact's entry is kept, unless it would lift a ban, and the room is called `unverified`. `unverifiable: refuse` refuses such a join.

**Test.** The scenario `honest-contact-is-no-liar`.

**Cost.** In such a room a witness reads every later verdict for each join, at the asker's expense. Any user of such a room can make `refuse` refuse it. If a doubted event is no membership, the join still fails as if the contact had lied.
