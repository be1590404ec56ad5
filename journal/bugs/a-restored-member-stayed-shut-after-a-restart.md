# After an old disk, `accept-loss` and a restart, a member answered 503 for good

**How it showed.** All servers were up, and `/ready` said 200.

**Found by.** A model that tried to break the fixes of the client API.

**Cause.** [An earlier fix](a-restored-member-answered-from-its-past.md) confirmed a membership only for the newest listed loss,
and an accepted loss is no longer listed. The confirmation was also stored only with the next change of the heads.

**Fix.** A confirmation counts for the loss that the membership itself has noted, and is stored at once.

**Test.** `tools/known-issues`: `confirmed-membership-stays-so-after-a-restart`,
`membership-is-confirmed-after-an-accepted-loss-and-a-restart`.

**Cost.** None.
