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

## A former moderator

Nobody was believed if the sender had since left or been demoted, and nobody was asked if its server was no resident. But it is a server that gives its word, and not a user.
So a server is now believed as far as any of its users could redact now, and up to eight residents with a moderator are asked too. A lie gains such a server nothing.
The redaction itself must have had the right, as after any catching up. The test is the scenario `returning-resident-obeys-a-former-moderator`.

## What remains

No roomstate resident that knows the target may have the right to redact it. The target cannot be proven without showing the reason to a server that may not read it,
and taking anybody else's word would let that server erase any message.
