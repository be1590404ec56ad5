# A continued export never gave content that had come late

**How it showed.** The first export had a blank copy, the whole one was then acknowledged, and `?after=` did not give it.

**Found by.** A model that tested the operator's tools.

**Cause.** The token stood only for the IDs of the room's first events.

**Fix.** It also stands for the events that have got their content late, and a continuation begins with the new ones. An older token gets all of them.

**Test.** The scenario `continued-export-has-late-content` in `tools/known-issues`.

**Cost.** A continuation can repeat an event.
