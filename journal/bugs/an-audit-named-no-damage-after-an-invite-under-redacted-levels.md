# `audit` named no damage after an invite under redacted power levels

**How it showed.** In version 10, power levels were redacted and a plain user invited. Synapse's tables later lost a ban, and `audit` said only `incomplete`.

**Found by.** A model that tried to break [the fix for sound databases](an-audit-blamed-a-sound-synapse-after-a-redaction.md).

**Cause.** One verdict in doubt put every key of every later state in doubt.

**Fix.** Doubt follows keys. A verdict puts its own key in doubt, until an event that both sides accept replaces that entry. A later verdict is in doubt only if it reads such a key
or cites such an event. A merge of states that differ may replay other events, so there a difference is excused at any conflicted or vacant key, and at no other.

**Test.** `a_verdict_that_rests_on_pruned_levels_excuses_no_later_damage`, and the scenario `audit-sees-damage-beside-redacted-levels`.

**Cost.** `after_pruning` counts fewer states. Damage at a conflicted key of such a merge is still only `incomplete`.
