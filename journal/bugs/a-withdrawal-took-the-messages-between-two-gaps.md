# After a withdrawal, everything between two gaps was gone from the timeline and the export

**How it showed.** A server crossed two gaps, and the operator withdrew the second assumption. The ten messages between the gaps never came back.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** A withdrawal dropped every automatic assumption, and the next crossing took only the last gap.

**Fix.** A withdrawal leaves earlier assumptions alone. Where it takes later ones, the next crossing asks the source for those states again.

**Test.** The scenarios `withdrawal-keeps-the-messages-between-two-gaps`, `synapse-gets-everything-across-outages-purges-and-withdrawals` in `tools/known-issues`. `across_gaps::a_message_between_two_gaps_is_shown_again_whichever_assumption_is_withdrawn`.

**Cost.** To be rid of all of a source's word, withdraw its first assumption.

## If the source has purged that point

An undelivered topic then left the state for good. Our undelivered events now get the source's later state, as they do beside a state that is assumed by hand: `withdrawal-keeps-an-entry-whose-past-the-source-has-purged`.

Messages that were delivered, and that the source has purged since, lie within the new gap. They can be had by ID, and are shown again once a state is assumed there by hand.
