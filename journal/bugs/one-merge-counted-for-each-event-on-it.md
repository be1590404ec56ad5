# One member's merges had an honest server's events held back, if many of those had the same parents

**How it showed.** While one member had made too many large merges, another server sent 60 events on the same two parents, as the joins from one template are after a heal. Eight of them were not built on.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** During such an attack [every other maker's large merge counts like the attacker's longest](twins-of-held-back-merges-were-built-on.md). Each of the 60 counted, although they are one merge for every server.

**Fix.** A set of parents counts once for each maker.

**Test.** `a_maker_s_events_on_the_same_parents_count_once_while_another_has_made_too_many_merges` in `crates/protocol/src/merges.rs`.

**Cost.** None.
