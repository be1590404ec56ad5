# The inspector never showed a new event of a file or a database

**How it showed.** "Newest" and a reload showed the room as it was at the start, "as of" the present second.

**Found by.** Models that tested the offline commands and the inspector.

**Cause.** Rooms, their list and the connection were kept for good.

**Fix.** "Newest" and each reload read a database again, on a new connection, and a file if it has changed. The page gives the time of that reading.

**Test.** The scenario `inspector-shows-new-events`, and "a reload shows a ban that the file has gained" in `tools/inspector/all-clear.test.js`.

**Cost.** A reload of a database's room takes as long as opening it.
