# A ban that had failed was not obeyed when a later event made the resolution uphold it

**How it showed.** A demoted moderator's ban arrived on a far branch, and after it the ban of whoever had demoted them. The first banned server read on until a
client asked for the current state.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The resolution was asked only when the set of failing restrictions changed. The second ban passed, so that set stayed the same.

**Fix.** It is asked whenever the unmerged restrictions change, and one of them fails.

**Test.** `reading::a_ban_that_has_failed_is_obeyed_once_a_later_one_makes_the_resolution_uphold_it`.

**Cost.** While a restriction fails, one merge that is not large for each further one.
