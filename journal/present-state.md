# A present that no fork can take over

**The problem.** A server decided who may read and join from the state of the parents that it would give a new event.
Those were the heaviest branch, cut down to 20. So a banned server that had 1,100 backdated messages delivered was on
the heaviest branch again, and 200 sibling messages pushed a ban out of the 20.

**The decision.** The parents are stored, and move only forward. What they lack of bans, kicks, ACLs, join rules and
power levels is replayed over their state, and everything needs permission from both states.
[The guide](../docs/present-state.md) has the rules.
