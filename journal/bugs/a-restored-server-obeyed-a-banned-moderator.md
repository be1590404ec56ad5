# A server that was catching up obeyed a banned moderator's redaction

**How it showed.** A server was restored from a backup that predated a ban. The moderator sent a backdated redaction before the ban had come back. The message was erased, and the replica lost it too at its next refill.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Redactions were judged whatever the room's standing, and by their position in the log. While a room catches up, any server can influence that order, and a refilled replica inherits it.

**Fix.** A room judges no redaction until it serves. It then judges those that came meanwhile by descent: a ban or a demotion spares a redaction only if it builds on it. Taking events only from replicas would not have done, since their own order may be such an inherited one.

**Test.** `keeping::a_server_that_catches_up_obeys_only_the_redactions_that_came_before_a_ban`.

**Cost.** Content is erased only once the room has caught up. An honest redaction that raced with its sender's ban or leave is ignored by a server that gets both while it catches up. Judging takes one pass over the log's links for every 64 redactions.
