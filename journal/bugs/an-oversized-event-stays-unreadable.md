# An event that an earlier version signed a few bytes too large cannot reach other servers

**How it showed.** Earlier versions [measured an event before signing it](a-large-create-event-stopped-a-server.md), with an empty key ID. Such an event can have a few bytes over 65,536. Its folder opens, and its redacted copy is handed out if that fits. If redaction does not shorten it, no other server takes it, or what follows it.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The limit covers the signature, and the event's ID covers all the rest.

**Fix.** None is possible. A copy can differ only in its signatures, and there are three ways out:

- *Take such events.* Synapse refuses them. A server cannot tell the run in which an earlier version of ours has signed one from the run in which a hostile member has. So any member could split each room that we share with Synapse.
- *Sign it again under a shorter key ID.* An event that was exactly at the limit fits only with an empty one, which Matrix does not allow. Others would need a further key that every notary has to vouch for, for ever.
- *Drop it, with what follows it.* That loses acknowledged events, and changes reported states.

No version signs such an event any more. The server that has one keeps answering for it, and the others say that it is missing. The cure is a new room.

**Test.** `odd_inputs::an_event_that_an_earlier_version_signed_too_large_reaches_other_servers`, which is expected to fail.

**Cost.** None.
