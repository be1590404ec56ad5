# A server that was stuck in a space let a banned user into a restricted room

**How it showed.** The ban from the space waited behind a gap. The server signed that user's join of a room that was restricted to the space's members.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** It asked only whether the space served and had a user of ours.

**Fix.** It answers `M_UNABLE_TO_AUTHORISE_JOIN` while the space is stuck, is refused, has lost its present by a withdrawal, or cannot resolve an event about that user, from that user's server, or from a server that may ban.

**Test.** The scenario `stuck-server-vouches-for-no-banned-user` in `tools/known-issues`.

**Cost.** A server in the space can keep us from vouching for a user, and a moderator for all, until the gap is crossed or the operator runs `accept-loss`.
