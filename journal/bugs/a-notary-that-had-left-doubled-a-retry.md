# A member believed a notary that had left the room, so a retry made a second event

**How it showed.** After a lost disk, the member asked which transaction IDs it had used. The notary that had left answered first.

**Found by.** A model that tested joins and members.

**Cause.** `sent` and `place` answered from a copy that had ended. Only `joined` looked at that.

**Fix.** A server that is out of the room or stuck gives 503 to `sent`, and to `place` and `joined` in place of a yes.

**Test.** The scenario `retry-is-not-doubled-on-the-word-of-a-notary-that-has-left` in `tools/known-issues`.

**Cost.** Such a server no longer refers members to residents.
