# A deletion dropped a confirmed decline, and the notice of a kick

**How it showed.** A user declined while the inviter was down, and the room was deleted. It kept the user as invited. Likewise a Matrix server that was down never heard that its user's invite had been taken back.

**Found by.** A model that read the code suspected it, and another reproduced it.

**Cause.** Both tasks ended when they found the room deleted, and the deletion counted neither.

**Fix.** A decline needs nothing of the room, and goes on. A notice is one of the room's events, so an unforced deletion counts it and refuses.

**Test.** The scenarios `owed-decline-outlasts-the-deletion-of-its-room` and `deletion-counts-the-notice-of-a-kick`.

**Cost.** A decline's reason stays on the disk for up to a week. For as long, a room needs `--force` if an invited server that is owed a notice has vanished.
