# The redaction of an invite or an ACL got 200, and no client ever saw it

**How it showed.** No sync had the redaction, and clients went on showing the invite's reason.

**Found by.** A model that tested the client API.

**Cause.** Such events are stored whole, since the rules need them, and so did not count as erased.

**Fix.** The users' view asks whether a redaction reaches the event, and strips its own copy.

**Test.** `tools/known-issues`: `redaction-of-an-invite-reaches-the-clients`.

**Cost.** A client sees a redacted ACL as empty, although it still holds.
