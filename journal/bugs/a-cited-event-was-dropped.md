# An acknowledged event was dropped as rejected, although an acknowledged child waited for it

**How it showed.** A rejected event and its accepted child both waited. Once their other parents had come, the first gave 404 and the child 409 for good.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A waiting event hangs on one ancestor at a time, and only that one counted as cited.

**Fix.** The room counts the citations of every unresolved ancestor of every waiting event. The door, expiry and the list of missing events all go by that count. A rejected parked event also stays parked while another parked one cites it.

**Test.** `keeping::a_rejected_event_is_kept_while_a_waiting_one_cites_it`, `keeping::a_rejected_event_stays_parked_while_a_parked_one_cites_it`.

**Cost.** About 70 bytes of memory for each absent ancestor that a waiting event cites.
