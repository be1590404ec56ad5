# One lying resident left a member's client with a false entry

**How it showed.** A merge reset the topic, and the resident that was asked said that nothing had changed.

**Found by.** A model that went through the limits which the documents admit.

**Cause.** Nothing proved that a list of changed entries was complete.

**Fix.** The member has the named entries proven under both state hashes. The hashes beside those paths must be the same
(`chunk::beside`). Otherwise it asks another resident, and after three gives the whole state.

**Test.** `tools/known-issues`: `one-resident-cannot-give-a-member-s-client-a-false-state`.

**Cost.** Two more proofs for each changed entry.
