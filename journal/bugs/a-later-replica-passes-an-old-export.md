# A replica that is added after a loss lets an old export pass for the present

**How it showed.** A server without replicas was emptied, and got a new replica before anybody had accepted that loss. An export that lacks a ban was posted to either, while the resident with the ban was paused.
The server at once gave the banned user as joined, with `caught_up: true`.

**Found by.** A tester of [the fix for old exports](an-old-export-passed-for-the-present.md). The bug is older.

**Cause.** By reading, `pass_on` gives the room's loss an empty `unknown_to` if the server has run alone, so the new replica ends it. And a room that comes from the replica gets no loss of its own.

**Fix.** None has been tried.

**Test.** The scenarios of `tools/known-issues/additions.py`, which are expected to fail.

**Cost.** None.
