# A demoted moderator's backdated kick shut an honest server out

**How it showed.** A moderator that had been demoted merged two old events, so that an honest user's join lost, and kicked that user there. The kick failed when it was merged with the present, and the state had the user as joined.
But its server got no more events from the closed room.

**Found by.** A reader of `revived_joins.rs`. The test then showed it.

**Cause.** A kick that descends from a join and has not replaced it was taken to have given way without failing, so the join counted as [revived](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back). Its sender's power was not looked at.

**Fix.** No kick or ban counts that is [overruled](a-reset-lifted-a-former-moderator-s-ban.md), and a backdated one always is. That replaces the guesses from what a kick has replaced.

**Test.** `reading::a_demoted_moderator_s_backdated_kick_shuts_no_server_out`.

**Cost.** A moderator who still has the power can make such a kick, which counts although the state does not show it, also after its demotion. A kick and an invite mend that.
