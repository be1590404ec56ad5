# A fraud proof from a private room was given to anybody in a public one

**How it showed.** A member of a public room named a convicted server in a dispute. It got the stored proof, with the ID, the
events and the members' names of a private room.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Proofs are stored by the accused, and access was checked only for the room in the request's path.

**Fix.** A stored proof is returned only if it is about that room. Otherwise the statement is disputed afresh.

**Test.** `reading::a_fraud_proof_is_given_only_in_its_own_room`.

**Cost.** A server that lies in a second room is disputed with each time that somebody asks there.
