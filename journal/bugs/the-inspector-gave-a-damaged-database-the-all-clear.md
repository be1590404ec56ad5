# The inspector gave a damaged database the all-clear

**How it showed.** A ban was deleted from `current_state_events`. `audit` named it, and "State resets" said in green that no entry had gone backwards.

**Found by.** The browser test on a running Synapse's PostgreSQL.

**Cause.** The page took the audit's survey, and passed over two of its fields with `..`.

**Fix.** It names every field, so that a new one does not compile unnoticed. A wrong stored state or verdict gives a red notice.

**Test.** `tools/inspector/live-database.test.js`: "the all-clear ends when a table loses a ban".

**Cost.** None.
