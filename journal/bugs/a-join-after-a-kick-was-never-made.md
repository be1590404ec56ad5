# A resident answered a kicked user's join with 200, and made none

**How it showed.** A join right after a kick got the old join's status, in 40 of 40 rounds. The next message was acknowledged and shown to nobody.

**Found by.** A model that followed up other models' leads.

**Cause.** The resident looked only at its own copy, which did not have the kick yet.

**Fix.** Before an old join is the answer, `join/standing.rs` asks the servers in `via`, and others if none of those can tell. A roomstate server is asked `joined`. A
Matrix server is asked for the template of a leave, which cites the user's membership. One no makes a new join, and silence gives 503.

**Test.** The scenarios `resident-s-join-after-a-kick-is-made` and `join-after-a-restart-is-made` in `tools/known-issues`.

**Cost.** A repeated join takes a round trip, up to five seconds if a named server is silent, and gets 503 in a partition.

**What remains.** The one request by which an operator lets [a stand-in](a-resident-by-necessity-lost-an-event.md) do without other servers passes on their silence. That is its purpose.
