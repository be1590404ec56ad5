# Following the repairs banned a user whose ban had been lifted

**How it showed.** A ban and its later unban were both lost. After the repair of the unban, the ban was "still in effect", with a repair that bans.

**Cause.** Only the losses that were still in effect took the place of earlier ones.

**Fix.** A loss ends with the loss of any entry that had replaced it. An overruled entry does not stand in for one that was only reset, since a former moderator could otherwise hide a lost ban behind an unban of its own.

**Test.** `each_entry_has_one_repair_which_is_accepted_and_ends_its_reset` now also requires that nothing more is offered for that entry. It failed at seed 33.
