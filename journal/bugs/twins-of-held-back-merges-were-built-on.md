# A second address had twins of held-back merges built on

**How it showed.** One member sent large merges until nobody built on them. A second one sent a twin of each, with the same parents, and the resident built on all of those.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A merge counted against its maker by the time that it took here. A twin takes none, but takes as long as the original at a resident that lacks that.

**Fix.** While some maker has made too many, every other maker's large merge counts like the longest of that one's. A merge is large if it would be so without any earlier one.

**Test.** `exhausting::nobody_builds_on_a_second_maker_s_supply_of_merges_that_were_cheap_as_the_first_one_s_twins`.

**Cost.** During such an attack an honest server's large merges count up to a second each, and measuring a merge can take the room 20 ms.
