# Replicas of one operator disagreed for good about an acknowledged redaction

**How it showed.** A user redacted a message at one replica, while another that was cut off kicked that user. After the heal two
of four replicas still exported the message.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Each server judged a redaction once, by the order in which it had got the events.

**Fix.** A redaction from this server or a replica is judged by the power levels that it cites alone. For any other that a server
ignores, it asks its replicas how they have judged it, and obeys it if one of them has.

**Test.** `evading::a_replica_that_had_the_kick_first_obeys_a_redaction_that_the_other_has_obeyed`.

**Cost.** A new endpoint between replicas, `redactions`. A kicked moderator's redaction that reaches one replica before the kick
is now obeyed by all.
