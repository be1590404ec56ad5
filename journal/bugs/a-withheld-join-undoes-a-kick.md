# A withheld change of profile undid a kick, and the kicked server read on

**How it showed.** In a closed room, a user left an event waiting for a join of its own that cites the old public rule, and was kicked. Somebody else delivered that join, and the server read a later message. A ban held.

**Found by.** A tester of [the fix for revived joins](a-waiting-message-undoes-a-leave.md). The bug is older.

**Cause.** The join wins over the kick in the resolution. `revived_joins.rs` looked only for kicks that had come after the newest join, and took a kick that gave way to a concurrent join for one that had failed.

**Fix.** It looks for kicks and bans since the first join of the line. Whether one counts no longer depends on what has replaced it, but on whether it is [overruled](a-reset-lifted-a-former-moderator-s-ban.md).
An honest change of profile can win too, if its user was kicked and invited again meanwhile. So a join is not [revived](../../docs/protocol/present-state.md#joins-that-a-reset-brings-back) once a joined user of another server has invited its user since.

**Test.** `reading::a_withheld_change_of_profile_does_not_undo_a_kick_for_reading`. `a_change_of_profile_beside_a_kick_and_a_new_invite_counts` guards the other side.

**Cost.** A room whose removals have been asked for keeps eight bytes, in a tree, for each invite, leave, kick and ban.
