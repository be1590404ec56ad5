# A member obeyed a kicked user's backdated redaction, which residents ignored

**How it showed.** The moderator who had kicked the user had lost its power, so the redaction's fork undid the kick. The member erased a message of that user's neighbour.
With one resident that hid the kick, a kicked moderator erased the owner's.

**Found by.** The documents listed it.

**Cause.** A member looked for undone kicks only before it obeyed a moderator, and asked one resident for those that it had not seen.

**Fix.** It looks for them before any redaction. Unless it sees that users take back their own words, it asks `threshold` witnesses, and takes all that any of them
proves.

**Test.** The scenarios `member-ignores-a-kicked-user-s-redaction` and `one-resident-cannot-have-a-member-erase-the-owner-s-message` in `tools/known-issues`.

**Cost.** Each such redaction has all members ask their witnesses, and absent ones delay its frame by two seconds.

**What remains.** A member that cannot reach its witnesses takes one resident's word, so that they cannot keep a moderator from erasing. And one that has never seen a
kick lets that user erase its own messages.
