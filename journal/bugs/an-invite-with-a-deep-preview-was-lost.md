# An acknowledged invite was gone after a restart if the room's name was deeply nested

**How it showed.** `GET /invites` was empty after the restart, and nothing named a loss.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The stored row wrapped the preview in more levels than `serde_json` reads, and a row that could not be read was dropped in
silence. Saved joins were read in the same way.

**Fix.** The preview's content stays [text](one-json-key-stopped-timelines.md), so old rows are read too. An invite or a join that cannot be
read is a known loss.

**Test.** `odd_inputs::an_invite_with_any_preview_outlasts_a_restart`, `a_row_that_cannot_be_read_is_a_known_loss`.

**Cost.** None.
