# A join whose history had been late stayed withdrawn for good after a restart

**How it showed.** An honest contact was too busy to send the history, while another contact lagged. The join was [withdrawn as `lost`](a-trickle-of-history-kept-a-newcomer-out.md),
and the newcomer was restarted. When the contact had time again, the newcomer no longer asked, although the room had its user as joined.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A withdrawal is stored as an error, and a join with an error was not taken further after a start. Without a restart, the running fetch went on.

**Fix.** The fetch of a `lost` join is taken up again.

**Test.** `member_joins::a_join_that_was_given_up_as_lost_holds_again_if_its_history_comes_after_a_restart`.

**Cost.** None.
