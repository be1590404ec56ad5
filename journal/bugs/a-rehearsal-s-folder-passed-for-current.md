# The folder of a rehearsal passed for current

**How it showed.** A backup was restored beside the running server. That acknowledged a ban and lost its folder. A start on the rehearsal's folder listed no loss, and denied the ban.

**Found by.** A model that tested the operator's tools.

**Cause.** A running original was taken for a twin, and the copy then forgot it. The two folders' counts had forked, so the higher one proved nothing.

**Fix.** The copy stores where the original's notes are, and the sum of their counts. It is old if that sum has changed at a later start. Only rooms that both hold count, and twins have none.

**Test.** The scenarios `folder-of-a-drill-beside-a-running-server-is-old-later` and `folder-of-a-drill-is-old-in-the-place-of-the-real-one`.

**Cost.** A server that is moved while its original still runs has one more known loss, at its next start.
