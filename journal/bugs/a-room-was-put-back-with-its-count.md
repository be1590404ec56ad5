# A room that was put back together with its count passed for current

**How it showed.** On default settings, `rooms/` was replaced by an older copy. The server named no loss, a banned user could read again, and redacted words were back.

**Found by.** A tester of the client API.

**Cause.** By default the signing key is in the data folder, so there is no place for `age_notes`. A room's only count then lay beside its file.

**Fix.** Without such a place, a room's note goes to `counts/` in the data folder. It is written after each commit and not synced, so it adds no fsync.
Keeping the counts in `server.db` was rejected on paper: every room's commit would have had to take that one lock, or be noted late.

**Test.** `gate::a_room_whose_files_are_all_put_back_is_a_known_loss_without_any_notes_outside`.

**Cost.** One write for each commit, and one descriptor for each loaded room, as with `age_notes`. A power cut can take back the last seconds of the note, and a copy from just those seconds then passes.
