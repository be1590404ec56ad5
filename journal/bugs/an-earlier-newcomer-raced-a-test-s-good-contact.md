# A test of bad contacts failed now and then, because an earlier newcomer sent the join's state

**How it showed.** On a busy machine `deceiving::a_contact_that_lies_stalls_or_refuses_costs_a_hedge` found that the sender was an honest resident other than its good contact. The join was verified, and took just under 600 ms.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The test's set-up. Its good contact holds its answer back for 500 ms, and after 550 ms a newcomer rightly sends its join to the residents that a template names. The four joins shared one federation, so those included the earlier newcomers, which answer at once. The good contact won only if everything else took under 50 ms.

**Fix.** Each of the four joins has a federation of its own. Witnesses are not asked to help, so only liars are left, and the good contact is the one sender that can be believed, however slow it is. The delay and the assertions are unchanged.

**Test.** That test.

**Cost.** None.
