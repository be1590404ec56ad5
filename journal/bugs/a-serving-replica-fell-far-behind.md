# A replica that serves takes in a large backlog too slowly to converge

**How it showed.** In `roomstate-lab faults` on the full room with seed 1, a resident had caught up after its last restart, and then fell behind while 1.8
million events were posted. It pulled 400 to 1,600 events a second, on a machine with cores to spare, and still lacked about half a million when the run ended.
A replica that was not serving pulled about 3,000 a second. Nothing was lost or wrong.

**Cause.** Not known. Nor is it known which commit has brought it: that test last passed before the fixes.

**Fix.** None has been tried.

**Test.** None in CI. [That run](../../docs/results/fixes.md#the-full-room) takes over half an hour.

**Cost.** None.
