# A renewed ban lost to the ban that it renewed, and both were reset

**How it showed.** A demotion said that it had sent one ban again. In the end the state had no entry for that user. No fault was near.

**Found by.** The promise check's layout `mixed`, seed 642.

**Cause.** A branch from before the ban arrived between the demotion and the renewal. Their merge reset the ban, so the renewal did not cite it. Beside another child of the demotion
the two bans then conflicted, and the one with less power is replayed last, and wins. The next fork from before the ban reset that.

**Still open.** Nothing has been tried. A renewal on the demotion alone would cite the ban.

**Test.** `renewed-ban-outlasts-forks-around-its-renewal` in `tools/known-issues` is expected to fail.
