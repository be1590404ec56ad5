# After a loss, a lone server gave no content of a room that was imported

**How it showed.** A server without replicas lost a room's file, and an export was imported. Its events got 503 until `accept-loss`, although no other server was in the room.

**Found by.** A rerun of the outside checks' scenarios, after [the fix](a-restored-server-served-redacted-words.md) that caused it.

**Cause.** Content was refused after every known loss, also where no server was known that could bring a redaction back.

**Fix.** A server without replicas gives it if the room names no other server's user, and no event waits.

**Test.** `restoring::an_export_that_is_posted_after_a_loss_gives_content_only_if_nobody_could_have_redacted_it`.

**Cost.** Such a server gives words whose redaction it has lost, as it would after `accept-loss`.

## Still open

An old copy cannot know who has joined since. If its backup is older than the first join from elsewhere, the server gives words whose redaction that newcomer has, as a tester of this fix found.
Refusing them was tried, and caused the bug above. The scenario is in `tools/known-issues/backups.py`.
