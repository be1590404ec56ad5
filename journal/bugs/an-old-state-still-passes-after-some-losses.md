# After two kinds of known loss, an old state still passes for the present

**How it showed.** Nobody had accepted the loss, and the only resident with a lost ban was paused. A server gave the banned user as joined, with `caught_up: true`.

1. One of a pair was restored from a backup, and the other had lost that room's file.
2. `rooms/` was put back on both of a pair.

**Found by.** A tester of the fix for [replicas that vouched for each other](restored-replicas-vouched-for-each-other.md).

**Cause.** From reading the code: a replica says `has_lost` only for losses that name no room, so it vouches for a room that it has lost itself.

**Fix.** None. **This is open, and no fix has been tried.** It needs `has_lost` for single rooms. The same symptom after [an old export](an-old-export-passed-for-the-present.md) is fixed.

**Test.** `replica-that-has-lost-a-room-s-file-keeps-a-ban` and `rooms-put-back-at-both-replicas-keep-a-ban` in `tools/known-issues/losses.py`, which are expected to fail.

**Cost.** Such a server answers from its old state until a resident with the newer events is back.
