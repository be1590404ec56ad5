# An audit took a removed key for damage

**How it showed.** Since Synapse 1.167, a row of `state_groups_state` without an event ID removes its key from the state. `audit` read it as an event ID of zeros, and reported a wrong stored state.

**Fix.** Such a row removes the key, in a whole state and in a difference.

**Test.** `a_state_group_s_row_without_an_event_removes_its_key`.
