# A retired key signed requests again if its old document was stapled to them

**How it showed.** A server that had never met the victim took the stolen key, although the victim and the notary were up and called it retired.

**Found by.** A model that tested witnesses and notaries.

**Cause.** Whoever brings a notarised document chooses which one, and nobody else was asked.

**Fix.** Before a key that is known only in that way signs a request, all our notaries are heard, and its own server if they fail or take a second. If nobody answers the key counts, and is asked about again in the background.

**What else was weighed.** Asking only in the background would let the thief's first requests through.

**Test.** The scenarios `staple-does-not-revive-a-retired-key` and `unaware-notary-revives-no-retired-key`. The second failed while the first answer was enough. `retired-key-s-first-join-is-refused` failed while a second request could pass on the first answer.

**Cost.** With `federation.notaries`, a server's first request in each run waits for a round trip to a notary, [except a public room's `make_join`](../hearsay-without-the-wait.md). A retirement that the notary has not heard of is still missed for up to seven days.
