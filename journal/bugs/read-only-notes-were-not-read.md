# Read-only notes were not even read, so an old folder passed for current

**How it showed.** The disk of `age_notes` had gone read-only, and the folder was put back. The server was ready without a loss, and lacked a ban.

**Found by.** A model that tested the operator's tools.

**Cause.** Any refusal to write there was taken for a place that cannot have notes.

**Fix.** That holds only while the folder has no notes there. Once it has, a refusal stops the server like any failed write. Only reading them would not do, since they would fall behind.

**Test.** The scenario `read-only-notes-still-tell-an-old-folder`.

**Cost.** A server whose notes another user has made no longer starts, and names their place.
