# A repeated invite got 200, and a Synapse's user was never shown it

**How it showed.** That user had declined while our server was down, so Synapse had closed the invite by itself.

**Found by.** A model that tested the clients and connectors.

**Cause.** [The repeat](a-decline-reached-nobody.md) delivered the same event again. Synapse had it already, and changed nothing.

**Fix.** If a request without a transaction is answered with an earlier invite, and the invited server does not say that it runs roomstate, a new event is made.

**Test.** The scenario `second-invite-reaches-a-synapse-user`.

**Cost.** Each repeat to such a server adds an event, also if it is only a retry. A retry under a `txn_id` does not.

## A retry is no repeat

A model that tested this fix had an invite refused for want of a copy. Its retry passed for a repeat, and made a second event. A request that continues with a refused one's event is now left alone:
`retried-invite-of-a-synapse-user-makes-no-second-event`.
