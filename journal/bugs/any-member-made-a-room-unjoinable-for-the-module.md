# Any member made a room unjoinable under `unverifiable: refuse`

**How it showed.** It planted a doubted event, and every join got 502.

**Found by.** A model that tried to break the fixes to the module.

**Cause.** The same fix refused a join for any doubted event.

**Fix.** The join goes ahead with the proven state.

**Test.** The scenario `plain-member-stops-no-verified-join`.

**Cost.** Under `refuse`, a member that only Synapse has let in is left out, with a warning.
