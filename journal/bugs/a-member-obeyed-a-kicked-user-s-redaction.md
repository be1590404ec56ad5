# A member obeyed a kicked user's backdated redaction, which residents ignored

**How it showed.** The moderator who had kicked the user had lost its power, so the redaction's fork undid the kick. The member erased a message of that user's neighbour.
With one resident that hid the kick, a kicked moderator erased the owner's.

**Found by.** The documents listed it.

**Cause.** A member looked for undone kicks only before it obeyed a moderator, and asked one resident for those that it had not seen.

**Fix.** It looks for them before any redaction. Unless it sees that users take back their own words, it asks `threshold` witnesses, and takes all that any of them
proves.

**Test.** The scenarios `member-ignores-a-kicked-user-s-redaction` and `one-resident-cannot-have-a-member-erase-the-owner-s-message` in `tools/known-issues`.

**Cost.** Each such redaction has all members ask their witnesses, and absent ones delay its frame by two seconds.

## Silence cleared a redaction

That fix let one resident stand in for absent witnesses, and asked nobody about a user's redaction of its own message. So one liar erased the owner's message while the witnesses were busy,
and a member that had joined after the kick let the kicked user erase its own.

**Fix.** A redaction about which too few witnesses answer is in doubt, like one with an open kick. It is stored unshown, and the witnesses are asked in the background until they judge it. Clients then get it.
That gives them no new power, since a feed stands still without their signatures anyway. Their word can no longer widen a reach beyond the cited power levels.
A user's own message is exempt only in a frame that continues the member's only head. Every unseen kick then precedes all of the redaction's parents, and residents obey it too.

**Test.** The scenarios `one-resident-erases-nothing-while-the-witnesses-are-busy` and `member-that-never-saw-a-kick-keeps-the-kicked-user-s-message`. In `undone_kicks`:
`a_redaction_waits_for_silent_witnesses_and_reaches_clients_once_they_answer` and `witnesses_cannot_give_a_redaction_more_reach_than_its_power_levels`.

**Cost.** A member shows a redacted message for as long as its witnesses do not answer. In a room with forks, every frame with a redaction has each member ask `threshold` witnesses.

A tester then showed two ends that this wait lacked. A member that became a resident meanwhile never gave its clients the redaction, and now tells them `limited`. One whose users had left never obeyed it, and now goes on asking.

The tests are in `tools/known-issues/unjudged_redactions.py`.
