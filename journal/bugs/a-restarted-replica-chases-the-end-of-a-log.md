# A restarted replica stays unready while the others take events as fast as it fetches them

**How it showed.** In `roomstate-lab faults` on the full room, on an overloaded machine, a resident that had been restarted pulled for 17 minutes and was never
ready. After about three it had all that its replicas had held at its start. Nothing was lost or wrong.

**Cause.** A pull ends after a turn of 20 seconds, and the next one aims at the length that the replica's log has by then.

**Fix.** None has been tried. An awaited replica's log could end where it did when we first asked in its present run. That alone would not have passed the run,
since the resident also lacked some 360,000 events at the deadline.

**Test.** None so far.

**Cost.** None.
