# A contact smuggled a redaction into a join that the module called verified

**How it showed.** A demoted moderator of the contact signed a redaction of `m.room.encryption`. The contact named it among the auth events of the whole state.
Synapse stored it, and gave the entry as `{}`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The module kept blank state events out of the database, and stored whatever else the contact named.

**Fix.** It stores no redaction there, unless that is a parent of the join.

**Test.** `test_a_redaction_among_the_auth_events_of_a_state_is_not_stored` in the module's `test_joins.py`.

**Cost.** None.
