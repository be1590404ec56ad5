# A stranger gets the power that was given to a lost account's name

**How it showed.** Ada was made an admin of a public room that she had yet to join. Her server was moved as events. Whoever registered her name then joined, and banned with her power.

**Found by.** A model that tested the operator's tools.

**Cause.** A new account's probation looked only at the name's memberships.

**Fix.** The probation also asks whether the name has had a power without a break since before the account. If so, the account cannot write in that room. [What counts as older](a-slow-clock-gives-a-stranger-a-lost-name-s-room.md) was changed later.
That locks nothing else, since any room can give a power to any name, under any date. It ends when the room takes the power away, and may then give it anew, or when the operator gives the name back.

This had been put off as a search of all the room's power levels, which a member cannot make cheaply. But the search ends at the first levels that lack the power or are older than the account, so for a user without power it reads only the present ones.

**What failed.** At first a power counted only above `users_default`, so a default that was raised for a while broke the line. An entry above 0 now counts too.

**What else was weighed.** Reserving the names in the held rooms' power levels, at the loss or the move. A server that has lost its disk holds no room then, and would hand the power out at its next join.

**Test.** The scenarios `move-gives-no-stranger-the-power-of-a-name`, `resident-gives-no-stranger-the-power-of-a-lost-name` and its twin for a member.

**Cost.** On a server that has once accepted a loss, a power that is given to a name before it is registered has to be given again. A creator's power in room version 12 cannot be taken away, so that takes the operator.
