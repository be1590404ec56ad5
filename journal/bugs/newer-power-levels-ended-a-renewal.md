# Newer power levels ended the renewal of a demoted moderator's bans

**How it showed.** Two changes of the levels got 429 while a replica was down. 138 of 200 bans were never sent again.

**Found by.** A model that followed up the leads of earlier checks.

**Cause.** The event of a failed request was sought only as the present entry, at each try anew.

**Fix.** Its ID is stored with the renewal, as soon as the error names it or the state shows it.

**Test.** The scenario `renewal-outlasts-newer-power-levels`.

**Cost.** None known.
