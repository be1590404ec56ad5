# Invites were signed that nobody could accept or decline

**How it showed.** An invite to a deleted room reached `/sync`, and accepting it got 403. One to a room whose ID had a NUL could not be declined.

**Found by.** A model that tested the operator's tools, and one that tested overload.

**Cause.** Receiving an invite asked neither whether the room was deleted, nor for the form of its IDs.

**Fix.** Both are refused, and deleting a room forgets its invites.

**Test.** The scenarios `deleted-room-invites-nobody` and `any-invite-can-be-declined`.

**Cost.** The deletion of a private room must be undone before anybody can be invited back.
