# A stranger gets the power that was given to a lost account's name

**How it shows.** Ada is made an admin of a public room that she has yet to join. Her server is moved as events. Whoever registers her name then joins, and bans with her power.

**Found by.** A model that tested the operator's tools.

**Cause.** A new account's probation looks only at the name's memberships.

**Fix.** None has been built. Doubting every name that older power levels have was weighed. The next power levels are newer than the account and still have the name, so that needs a search of their whole line, which a member cannot make cheaply.
Nor could the user end that doubt by leaving and coming back, as it can for an invite. Until then, give such names back by `client.returned_names`, or take their power away.

**Test.** The scenario `move-gives-no-stranger-the-power-of-a-name`, which is expected to fail.
