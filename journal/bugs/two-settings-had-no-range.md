# `limits.history_check_mib` and `limits.stranger_history_mib` took 0 and values that overflow

**How it showed.** By reading. With such a value the server started, and every join without witnesses then failed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The ranges were a list that somebody had to extend for each new setting.

**Fix.** The check walks through all numbers in the settings, and each gets a range by its unit. The only list left names those that may be 0.

**Test.** `every_number_has_a_range` in the node's `settings.rs`.

**Cost.** A server with one of those two at 0 no longer starts.
