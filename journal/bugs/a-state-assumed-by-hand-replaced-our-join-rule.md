# A state that was assumed by hand replaced a join rule that nobody had got

**How it showed.** Our moderator's join rule was gone after the assumption, although state resolution would have kept it.

**Found by.** A model that held the documented limits against the promises.

**Cause.** A join rule cites no earlier one, so a later timestamp was taken to mean that it had replaced ours.

**Fix.** Our forward extremity stays while its ACL or join rule is owed to the server that sent the other. State resolution then decides. Of two ACLs it takes the later one in any case, which our first scenario had got wrong.

**Test.** The scenario `state-assumed-by-hand-keeps-an-undelivered-join-rule`.

**Cost.** That merge is one of old parents, as at the end of any partition.
