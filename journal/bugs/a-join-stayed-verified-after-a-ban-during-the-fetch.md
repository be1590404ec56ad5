# A server without witnesses called its join "verified" after a ban, for as long as it fetched the history

**How it showed.** The contact was too busy to send the history, and banned the newcomer's user. Asking to join again gave 200 and
`verified`. A request that waited for `resident` ended with no word of the ban either.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Such a server is neither a member nor a resident, had nowhere to look the membership up, and took the user to be in. The room
was first asked after the last stage had been reported.

**Fix.** It asks the residents (`POST joined`). For a repeated request, one no leads to a new join, which is verified or refused like the
first, and no answer gives 503. Every 20 seconds it also withdraws the join if all that answer say no, and takes that back if one says yes.
The room is asked before the last stage is reported.

**Test.** In `member_joins`: `a_user_who_is_removed_during_the_fetch_is_not_told_verified_for_the_old_join`,
`a_repeated_join_gets_a_retry_hint_while_no_resident_says_that_the_user_is_in`,
`a_join_is_withdrawn_during_the_fetch_while_the_residents_say_that_its_user_is_out` and `a_request_that_waits_for_the_history_hears_of_a_ban_in_it`.

**Cost.** A repeated request during the fetch waits for the residents, 5 seconds at most, and gets 503 while none is in reach. A resident that
lies can make it sign a needless join for each such request. If all residents in reach lie, they can hide a ban, as they can in any join without witnesses.
