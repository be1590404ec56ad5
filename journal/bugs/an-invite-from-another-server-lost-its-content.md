# An invite from another server lost its content

**How it showed.** A client got `{"membership": "invite"}` without `is_direct` or `reason`, so it knew no direct chat as one.

**Found by.** A model that tested the client API.

**Cause.** The content was not stored, and the preview made one up.

**Fix.** It is stored with the invite, up to 4 KiB, and dropped once this server has the invite in the room, where it can be redacted.

**Test.** The scenario `invite-keeps-its-content`.

**Cost.** Up to 4 KiB more for each open invite.
