# A contact kept a newcomer out for as long as it liked, by handing out the history slowly

**How it showed.** A hostile contact served a join on messages that only it had, and then admitted to one more event in each round. The
newcomer had no witnesses. Asking again, also through an honest contact, returned the same join.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A join was withdrawn as `lost` only if nothing at all came for 40 seconds. And any other resident that took the join prevented
that, even one that the hostile contact had named.

**Fix.** Stage 1 has shown how large the history is, so it is also late once it has taken a second for each 100 kB. A resident that takes
the join no longer outweighs a contact of the user's that lacks its parents.

**Test.** `member_joins::a_join_whose_only_holder_lets_its_history_trickle_is_withdrawn` and
`residents_that_a_holder_names_do_not_outweigh_a_contact_that_lacks_the_join_s_parents`.

**Cost.** A very slow honest fetch is reported as `lost` if another contact lacks the join's parents all the while. The fetch goes on, and
the join holds again when it ends.
