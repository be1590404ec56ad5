# A member that restarted on the other side of a partition lost a ban that it had shown

**How it showed.** A member trusted two of four witnesses, and showed a ban that only two had. It restarted within reach of the other two, moved to their heads, and said
`stale: false`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** It kept in memory alone which witnesses hold its bans. It also took any signers once it had not been fed for 30 seconds, and knew no holders until a ban had
come after its join.

**Fix.** After a restart the signers of the stored heads are the holders, as are those of the first heads after a join. No timer ends the rule. Heads that are lost for
good, which the timer was for, give way once a holder signs others, so a read-only member that refuses an update has its feeder ask a holder.

**Test.** `member_safety::a_member_that_restarts_among_witnesses_without_its_ban_keeps_that_ban`, and `holders::tests`.

**Cost.** With a threshold of at most half, such a member stays stale and read-only until a holder is back or another witness has its heads. If neither ever happens, its
operator must stop naming the holders.

One holder among the signers [was not enough](a-lying-witness-moves-a-member-off-a-ban.md).
