# An event that was sent just before a gap was crossed left the state, and reached nobody

**How it showed.** A topic got 200 while the server was waiting to cross a gap. Afterwards it was in neither server's state.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Synapse had answered 200 and dropped the topic, whose parent it had purged. The crossing took every event that had been sent for one that lies behind the source's forward extremities.

**Fix.** A forward extremity stays if it leads to an event that the source has never shown. A dummy event then merges it, since Synapse fetches as a parent what it drops when pushed. Beside a chosen contact such a send [is mostly refused](a-stuck-resident-s-message-lifted-a-ban.md) anyway.

**Test.** The scenarios `event-sent-before-a-crossing-is-kept`, `event-sent-in-a-partition-outlasts-the-crossing` in `tools/known-issues`.

**Cost.** That merge is one of old parents, and can reset state as the end of any partition can.
