# An event that Synapse dropped after its 200 was never sent again

**How it showed.** Synapse could not get the key of a server that was down, so it refused that server's join, and dropped our topic, which followed it. The states differed until somebody built on the topic.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Any answer to a transaction moved the follower's place on.

**Fix.** [An event stays owed until it is shown](synapse-dropped-most-of-a-backlog.md).

**Test.** The scenario `event-that-synapse-dropped-is-sent-again` in `tools/known-issues`.

**Cost.** An event that a server never stores, such as spam, is sent to it 36 times.
