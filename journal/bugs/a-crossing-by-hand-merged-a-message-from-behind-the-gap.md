# A crossing by hand merged a message from behind the gap, and undid an invite on Synapse

**How it showed.** Within a gap a plain user invited a friend and was kicked. Our user's message was acknowledged behind that gap. The operator assumed the state beyond it, and after our next event the invite was gone on Synapse. With `assume.from` it stayed.

**Found by.** A model that looked for further ways around [the guard for members' events](a-member-s-second-message-passes-the-guard-at-a-gap.md).

**Cause.** An assumption by hand replaced only forward extremities that were no younger than its event. The message was younger, so it stayed one, and the next event merged it.

**Fix.** Messages that are still owed to a Matrix server do not count towards an extremity's age. Such a message is cited like any that Synapse drops, [if its merge changes nothing](events-whose-parents-synapse-had-purged-never-arrived.md).

**Test.** The scenario `crossing-by-hand-after-a-message-undoes-no-invite`. Its control shows that a harmless message arrives.

**Cost.** A harmless message comes only after Synapse has dropped it three times. A state event from behind the gap is still merged, since it would otherwise be lost itself.
