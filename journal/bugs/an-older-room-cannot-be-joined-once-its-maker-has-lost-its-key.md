# Before version 12, nobody new can join a room whose maker has lost its key

**How it showed.** The room's other notary is up and has the old key, and the join fails at the create event.

**Found by.** A model that tested witnesses and notaries.

**Cause.** Nothing ties such a room's ID to its create event, so the notaries that this names cannot vouch for it.

**Fix.** None is possible without more trust. Take a second history in which the maker is a new server, and the notary has invented the room, a key for the maker and its own office. The maker has lost all memory, so it and the newcomer get the same bytes in both. Taking the room in the first lets anybody make rooms, and their admins' events, under any name in the second.

**What else was weighed.** A replica, witnesses or `federation.notaries` that have the old key are believed already.

**Test.** The scenario `older-room-can-be-joined-after-its-maker-has-lost-its-key` is expected to fail.

**Cost.** None.
