# A knock hid a kick from `/sync`

**How it showed.** A kicked user knocked by the local API before its next sync, and its client stayed joined. A withdrawn invite stayed likewise.

**Found by.** A model that tested the clients and connectors.

**Cause.** `/sync` dropped all news of a room in which the user knocks.

**Fix.** Such a room comes under `leave` if a stay or an invite has ended since the token.

**Test.** The scenarios `kick-is-synced-after-a-knock` and `withdrawn-invite-is-synced-after-a-knock`.

**Cost.** One more optional field in the index of the users' rooms.
