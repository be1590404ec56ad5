# Nobody built on an honest relay's merge after it had passed on a stranger's

**How it showed.** A server passed on many large merges of a name that the receiver had never met. Its own next merge, and all that it built on that, stayed out of the
receiver's events for ten minutes.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The merges of an unknown name count against their deliverer, and did so in the same account as the deliverer's own.

**Fix.** They have an account of their own for each deliverer.

**Test.** `exhausting::a_relay_s_own_merge_is_built_on_after_it_has_brought_too_many_of_an_unknown_server`.

**Cost.** A hostile address has twice its share of merges that are built on.
