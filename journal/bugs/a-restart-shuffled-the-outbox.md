# A restart could shuffle a member's outbox, and it never sent again

**How it showed.** After somebody's event with the greatest `depth`, a member restarted with queued events. Every send then got 503.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The outbox was sorted by depth and timestamp. Both can be equal, so a child came before its parent.

**Fix.** It is ordered by `prev_events`.

**Test.** `member::outgoing::tests::events_of_one_depth_and_millisecond_are_restored_ancestors_first`.

**Cost.** None.
