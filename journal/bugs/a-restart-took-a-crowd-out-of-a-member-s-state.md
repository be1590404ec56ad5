# A restart of the residents took a crowd's joins out of a member's state again

**How it showed.** In a room where [nobody could merge](a-crowded-room-in-which-nobody-may-speak-left-members-behind.md), a member had 60 heads and the residents' state. All residents restarted.
Its state went back from 71 entries to 30, and it said `stale: false`.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Feeder and witnesses counted the wait of a forward extremity from their own start. For half a minute the feeder left those out again, and the witnesses found nothing lacking.

**Fix.** A forward extremity from before the start is overdue at once.

**Test.** `crowds::a_member_keeps_the_state_of_a_crowd_when_all_residents_restart`.

**Cost.** For an extremity that came just before a restart, the wider feed or the dummy event comes up to 45 seconds early.
