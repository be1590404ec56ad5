# A resident's ban or demotion of a moderator undid that moderator's bans in a crowd

**How it showed.** A moderator banned a user on one of 40 forward extremities. A resident's user then banned that moderator, and the first ban was gone, whether or not that user might speak.

**Found by.** A developer, who tried [the case of a member](a-ban-of-a-moderator-in-a-crowd-undoes-its-bans.md) on a resident.

**Cause.** The new event cited the first ban, but had no slots for the other extremities. Those lacked it, so resolution judged it again, after the moderator had lost its power. Only members merged first.

**Fix.** If an event leaves a near extremity out, and a recent restriction would not be allowed after it, dummy events merge the crowd first. If no user of the server may speak, bans of `@nobody:roomstate.invalid` do.
There are at most 64, and the event goes out whatever becomes of them, so that no moderator can hold up its own ban.
Stopping sooner [lost bans](a-large-crowd-was-not-merged-at-all.md).

**Test.** `crowds::a_resident_s_user_who_takes_a_moderator_s_power_in_a_crowd_undoes_no_ban`.

**Cost.** Such an event waits for one merge for every 19 extremities, so a moderator can still make its ban wait for 64. Banning a moderator who is flooding takes 1.3 to 2.3 seconds in place of 0.04. The limit is now 256, and a larger crowd can [still lift those bans](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md), as any later event on an old parent can: that is [a state reset](../../docs/protocol/access.md#state-resets).
