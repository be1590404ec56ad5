# The script that moves rooms passed, and dropped events behind an assumption

**How it showed.** Three acknowledged messages waited behind a gap, and a state was assumed after them. The script exited with 0, and they were in no file.

**Found by.** A model that tested the operator's tools.

**Cause.** `GET /rooms` did not count the events that an assumption had skipped, and the script never read the export's `Roomstate-Waiting`.

**Fix.** `waiting` and `parked` in that list count them, so the earlier script fails too. The guide's script also checks the header, which counts assumed events.

**Test.** The scenario `move-keeps-events-behind-an-assumption` in `tools/known-issues`.

**Cost.** A room with skipped events stays in memory. One with an assumption moves only by a backup.
