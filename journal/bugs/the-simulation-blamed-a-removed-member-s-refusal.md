# The simulation blamed a removed member for refusing a later event's state

**How it showed.** Seed 25 of `every_promise_is_kept_under_every_kind_of_fault` failed with "server 3: Forbidden", once other fixes had moved its schedule.

**Cause.** The check was wrong. A merge had undone the member's join. Four milliseconds after the member had learnt that, the load asked it for the state at an event that had just been posted to a resident.
Residents give a removed server only the ancestors of its removal, so it answered 403. The check allowed a removed member's 403 for the present state, and never for the state at an event.

**Fix.** Both need the same cause: the room's events must undo that server's join. A 403 about an event that this server has ever taken, made or answered for, or about an ancestor of one, is still blamed, and so is any from a resident. The seeds and the load are unchanged.

**Test.** `a_join_that_is_withdrawn_without_a_cause_is_noticed` plants such a 403 without a cause, on a resident and on a newcomer.
`a_removed_member_may_refuse_only_what_does_not_lead_to_anything_that_it_has_shown` has the three kinds of event.

**What failed.** The first version looked only at the event itself. A model that reviewed it showed that a refusal of readable history would pass.

**Cost.** A member whose join some merge undoes now passes if it refuses an event that is newer than all that it has shown.
