# A redaction that waited behind a gap hid nothing

**How it showed.** A server acknowledged a moderator's redaction whose parent never came, and served the target's words for good.

**Found by.** A model that held the documented limits against the promises.

**Cause.** Only events with a state were judged.

**Fix.** A waiting redaction hides its target if its sender could have redacted that when it came. That gives nobody a new power. The hiding is a row by the redaction's ID, so it outlasts a restart.
It ends when the redaction is judged, rejected or dropped, and a withdrawal has it decided anew.
At first a redaction also hid once a withdrawal had made it wait. That took away the operator's way to undo an assumption, as the scenario `refill-destroys-nothing-on-an-assumption` showed.

A provisional judgement in the log, as skipped redactions had, would not do: only a withdrawal ends one, so a redaction that came before its ancestors and was then rejected would hide for good.

**Test.** The scenario `waiting-redaction-hides-its-target`.

**Cost.** Clients and members that have the words already keep them until the redaction resolves.

## What a tester of this fix found

- A kicked moderator whom a reset had brought back hid anybody's message, by citing a parent that does not exist. A user with such a removal now hides nothing.
- A timeline's reader was not told when a rejected redaction gave the content back. The local timeline now says `limited`. Matrix clients and exports have [their own entry](a-client-kept-a-blank-message.md).

The tests are in `tools/known-issues/unjudged_redactions.py`.
