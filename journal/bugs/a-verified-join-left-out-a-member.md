# A verified join left out a member that every Synapse has

**How it showed.** In version 10, a plain user had invited somebody while the power levels were redacted. Synapse accepts that, and roomstate does not. The module stored the witness's state, and called it verified.

**Found by.** A model that tested the Synapse module.

**Cause.** Every difference from the signed state was taken for the contact's fault.

**Fix.** With its proof a witness lists the invites that it has rejected only for the level in redacted power levels, and all that rests on them. Where all signers list a membership, Synapse accepts it, and the proven state has that user not at all or by its own leave, the contact's entry is kept. The room is then called `unverified`. With `unverifiable: refuse` the member stays out, and the room is called `incomplete`.

**What failed.** The first version [let a liar replace proven entries](a-liar-replaced-proven-entries-by-doubted-ones.md), and [let anybody stop all joins](any-member-made-a-room-unjoinable-for-the-module.md).

**Test.** The scenario `honest-contact-is-no-liar`.

**Cost.** In such a room a witness reads every later verdict for each join, at the asker's expense. A hostile contact there can add members that its own backdated invites let in. If a doubted event is no membership, the join still fails as if the contact had lied.
