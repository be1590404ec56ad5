# Repairs had steps that the rules reject

**How it showed.** Of 309 repairs in hostile rooms, 27 had such a step, and some entries had several repairs.

**Found by.** A model that tested the inspector in a browser.

**Cause.** Only the first step was checked.

**Fix.** Each step is checked against the state after the one before. If no plan passes, `no_repair` says so.

**Test.** `each_entry_has_one_repair_which_is_accepted_and_ends_its_reset`, over 300 hostile rooms.

**Cost.** None.
