# A waiting message resolves after its server's ban, and undoes the leave of another of its users

**How it showed.** A server's second user had joined a room while that was public. After it was closed, that user changed its join, citing the old rule, and left with an early timestamp. The first user sent a merge of that
leave with a withheld message from before it, which was acknowledged. The moderator saw one joined user, and banned it. When the withheld message came, the resolution put the leave before the join, and the server read new messages.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** This is a state reset that Matrix's resolution prescribes. An acknowledged event is kept, so a server can choose when it happens. [Only joins are judged again](a-waiting-join-outlasts-a-ban.md) when they wake.

**Fix.** The state stays as the resolution has it, and the join gives no rights. `present/revived_joins.rs` finds [such a join](../../docs/protocol/access.md#joins-that-a-reset-brings-back) from the log alone: a kick or ban of its server descends from it,
and its user was not joined then. `is_in_room` does not count it, a stranger can build no membership on it, and whatever ends it later is no removal to read up to. It does not matter who has delivered the event that causes the reset, or when.

These were weighed and dropped:

- *Withhold the acknowledgement from a server that has former users.* The second user's events can be signed first and delivered last, so nothing shows when the message comes.
- *Keep the message, but do not resolve it.* Two servers with the same events would then answer differently.
- *Acknowledge no event that has to wait, and drop it as it wakes if its deliverer has been removed.* The withheld parent causes the reset by itself, whoever brings it.
- *Let no join count if its user's leave descends from it.* That refuses servers which nobody has removed. And it misses a join that had lost to another of the same user, and then wins over a kick.

**What stays.** A kick or ban that fails in the resolution counts for nothing, also if a reset makes it fail because its moderator has been demoted since. A join that the ban does not descend from
[cannot be told from an honest one](a-resident-without-the-ban-lets-a-server-back-in.md). An invite that the second user wrote while it was joined outlasts the ban, like any of that server's.
Those were [taken up later](late-events-let-a-banned-server-read-on.md). The fix also [shut out an honest server](closing-a-room-shut-out-an-honest-server.md) and [missed some kicks](a-late-leave-hid-a-kick.md), which have been mended.

**Test.** `reading::a_user_whom_a_late_message_brings_back_after_a_ban_opens_nothing` and `a_join_that_had_lost_and_then_wins_over_its_server_s_only_kick_opens_nothing`.
`a_user_whose_removal_a_demotion_defeats_reads_on_although_another_was_banned_since` guards the other side.

**Cost.** An honest server stays out of a closed room if one of its users was kicked or banned, and its only joined user had left or lost its join by then, and has been put back by a merge since the room was last public. It then takes itself for removed too, by the same rule, and needs an invite for another
user, or a kick and an invite for that one. In a room that is not public, asking whether a server is in it looks at all that server's users, and recalls up to 32 old states once. The first such question after a load passes through the log for kicks.
