# A newcomer never got in if its contact was lost after the join, or had built on a bad signature

**How it showed.** Without witnesses, a join was `verified` on parents that only one contact had, or that no resident takes. Stage 3 waited
for ever, and asking again returned the same join.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A verified join gave way only when it was withdrawn, and nothing withdrew this one.

**Fix.** It is withdrawn as `lost` when twice in a row, for 20 seconds, nothing usable has come and other residents lack its parents. The
next join leaves its holders out. If the history comes after all, the join holds again.

**Test.** `member_joins::a_join_whose_history_only_a_lost_contact_has_is_withdrawn_and_made_again_through_another`.

**Cost.** A new value of `withdrawn`, and a second join event. [A trickle of events](a-trickle-of-history-kept-a-newcomer-out.md) was mended later.
