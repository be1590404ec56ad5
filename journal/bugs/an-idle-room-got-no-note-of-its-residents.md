# A room that was idle when the notes moved had no note of its residents

**How it showed.** After an upgrade and a later restore, a server that was banned after the backup ended the wait, and its ban was gone.

**Found by.** A model that tested the operator's tools.

**Cause.** A missing note was written when its room was loaded, and a start leaves idle rooms shut.

**Fix.** A start writes all missing notes from `server.db`.

**Test.** The scenario `banned-server-ends-no-loss-in-a-room-that-was-idle-at-the-upgrade`.

**Cost.** The first start with notes in a new place takes some fsyncs for each room that has other residents.
