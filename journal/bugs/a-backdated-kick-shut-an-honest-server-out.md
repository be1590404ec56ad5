# A demoted moderator's backdated kick shut an honest server out

**How it showed.** A moderator that had been demoted merged two old events, so that an honest user's join lost, and kicked that user there. The kick failed when it was merged with the present, and the state had the user as joined.
But its server got no more events from the closed room.

**Found by.** A reader of `revived_joins.rs`. The test then showed it.

**Cause.** A kick that descends from a join and has not replaced it was taken to have given way without failing, so the join counted as [revived](../../docs/protocol/access.md#joins-that-a-reset-brings-back). Its sender's power was not looked at.

**Fix.** Such a kick does not count if it is *overruled*: its sender has lost the power by an event that does not descend from it. A backdated one always is. `present/overruled.rs` takes the newest such event
in the lines of the present power levels and of the sender's membership, and judges the kick under it. That only takes removals away, so it shuts nobody out.

**Test.** `reading::a_demoted_moderator_s_backdated_kick_shuts_no_server_out`.

**What stays.** By reading, a moderator who still has the power can make such a kick, as before. It counts although the state does not show it, also after that moderator's demotion. So does a backdated one, if the power levels that it has not seen have lost to others that have.

**Cost.** Such a kick costs one pass through the events since then, whenever the power levels or its sender's membership change.
