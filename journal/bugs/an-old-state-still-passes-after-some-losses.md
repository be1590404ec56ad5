# After four kinds of known loss, an old state still passes for the present

**How it showed.** Nobody had accepted the loss, and the only resident with a lost ban was paused. A server gave the banned user as joined, with `caught_up: true`.

1. Both of a pair were emptied, and an old export was posted to each. In three runs of seven it was enough to post it to one, which is not explained yet.
2. A server without replicas was emptied, started and stopped, and got an old export by `roomstate import`.
3. One of a pair was restored from a backup, and the other had lost that room's file.
4. `rooms/` was put back on both of a pair.

**Found by.** A tester of the fix for [replicas that vouched for each other](restored-replicas-vouched-for-each-other.md).

**Cause.** From reading the code: in 1, the second replica already holds a part of the room, so the posted create event makes it whole and passes on no loss. In 2, a room that an import
adds does not take over the folder's loss. In 3 and 4, a replica says `has_lost` only for losses that name no room, so it vouches for a room that it has lost itself.

**Fix.** None. **This is open, and no fix has been tried.** The first two may need only the loss to be passed on. The others need `has_lost` for single rooms.

**Test.** `export-posted-to-both-replicas-keeps-a-ban`, `export-imported-offline-keeps-a-ban`, `replica-that-has-lost-a-room-s-file-keeps-a-ban` and
`rooms-put-back-at-both-replicas-keep-a-ban` in `tools/known-issues/losses.py`, which are expected to fail.

**Cost.** Such a server answers from its old state until a resident with the newer events is back.
