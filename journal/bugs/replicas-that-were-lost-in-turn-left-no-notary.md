# Replicas that each lost their machine in turn left their rooms without a notary

**How it showed.** On default settings the third one could never send again, and no new server could join.

**Found by.** A model that tested witnesses and notaries.

**Cause.** The key goes with the folder and its notes. The other replicas signed the new key as anybody's, and nobody made it a notary key.

**Fix.** A replica that catches up asks the others for each room's key documents. One that is a notary there now appoints the key that has signed that request, in that room alone, and only if the asker is one of its notaries already. That is saved before the answer, so before the asker is ready.

**What else was weighed.** One appointment for all rooms would make the replica a notary, and so a witness, where nobody has named it. Copying the secret keys between replicas would let one stolen disk sign as all three.

**Test.** The scenarios `replicas-outlast-one-lost-machine-after-the-other` and `room-can-be-joined-after-all-replicas-have-new-keys`.

**Cost.** Whoever takes over the domain of a replica that is still listed becomes a notary for good. It could already have any key signed. Each lost machine takes one of a room's 256 notary keys.
