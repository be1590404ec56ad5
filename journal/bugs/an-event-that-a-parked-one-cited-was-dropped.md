# An acknowledged event was dropped as rejected, although a parked event cited it

**How it showed.** A member's rejected event waited for its parent, and its accepted child was parked for a key. The parent came, and then the key. The rejected event gave 404, and the child 409 for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** When a waiting event turned out to be rejected, only the room's waiting events were asked whether they cite it.

**Fix.** The parked events count their citations too, and the room asks both. Until the parked events have been read at a start, it drops none that they may cite.

**Test.** `keeping::a_rejected_event_is_kept_while_a_parked_one_cites_it`.

**Cost.** About 50 bytes of memory for each event that a parked one cites.
