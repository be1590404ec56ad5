# A stop and a lost disk ended the renewal of a moderator's bans

**How it showed.** The kick of a moderator raced a SIGTERM, and its server then lost its disk. The moderator's ban was never sent again.

**Found by.** The promise check's layout `mixed`, seed 7107.

**Cause.** A renewal's row was not copied to replicas. We had counted on a retry of the request, but a client is not told that a renewal is unfinished.

**Fix.** The row is copied, and a renewal goes on when it is handed back. An answer that leaves one unfinished waits for that copy.

**Test.** `renewing::a_renewal_that_a_stop_interrupts_outlasts_a_lost_disk`. That seed was not run again.

**Cost.** Each change of the power levels has the replicas fetch a row and its deletion.
