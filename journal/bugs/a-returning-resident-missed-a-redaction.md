# A returning resident missed a redaction

**How it showed.** Before room version 11, under `joined` history visibility, a message was redacted while a resident that held it was out. After its return the resident served the message for good.

**Found by.** A tester of the clients and connectors.

**Cause.** The history visibility hid the redaction, and in those versions a redacted copy names no target.

**Fix.** A redaction whose content is only its target is given whole. That shows no more than its redacted copy does from version 11 on.

**Test.** `blanking::a_returning_resident_obeys_a_redaction_that_the_history_visibility_would_hide`. It also checks that a reason stays hidden.

**Cost.** None.

**Still open.** A redaction with a reason stays hidden, and Synapse hides every one. One hash covers the target and the reason, so the target cannot be proven without showing the reason to a server that may not read it.
Taking a resident's word for the target would let that resident erase any message. The scenario is `returning-resident-obeys-a-redaction-with-a-reason`.
