# Events with many signatures under many keys cost nothing if they were fetched

**How it showed.** A stranger offered a join, and its ancestors took a hundred signature checks each. Its budget was hardly touched.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Pushed events are charged before their checks](a-stranger-s-signatures-were-not-charged.md). A pull charged only its leader, and only afterwards. A
stranger's ancestors, a helper's copies and a backfill were charged by their length or not at all.

**Fix.** Wherever events are fetched, one that takes more than 16 further checks is paid for beforehand, by the name and the address of whoever has brought it.
Out of budget it is left out, and is fetched again later.

**Test.** `exhausting::a_stranger_pays_for_those_keys_too_if_its_events_are_fetched`.

**Cost.** A history with many such events comes at the rate of its source's budget.
