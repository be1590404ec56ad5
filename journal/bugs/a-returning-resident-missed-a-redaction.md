# A returning resident missed a redaction

**How it showed.** Before room version 11, under `joined` history visibility, a message was redacted while a resident that held it was out. After its return the resident served the message for good.

**Found by.** A tester of the clients and connectors.

**Cause.** The history visibility hid the redaction, and in those versions a redacted copy names no target.

**Fix.** A redaction whose content is only its target is given whole. That shows no more than its redacted copy does from version 11 on.

One with a reason stays hidden, since one hash covers the target and the reason. The returning server asks the sender's own server for the target, at `redactions`.
It obeys that word only as far as the sender could redact then, and could also redact now.

**Test.** In `blanking`: `a_returning_resident_obeys_a_redaction_that_the_history_visibility_would_hide` and `a_returning_resident_learns_a_hidden_redaction_s_target_from_its_sender_and_not_the_reason`. Both check that a reason stays hidden.

**Cost.** The erasure comes a second or more after the server has caught up. A sender's server that refuses or is silent is asked again every 15 seconds or so.
For each of its hidden redactions, a sender can name one other target than it had signed, among those that it may redact anyway. No event then shows who has erased that.

## What remains

Nobody is believed if the sender has since left or been demoted, and nobody is asked if its server is no roomstate resident. Synapse hides even a redaction without a reason.
The target cannot be proven without showing the reason to a server that may not read it, and taking anybody else's word would let that server erase any message.
`returning-resident-obeys-a-former-moderator` in `tools/known-issues/outsiders.py` is expected to fail.
