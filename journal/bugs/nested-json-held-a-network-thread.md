# A request with nested, unsorted JSON held a network thread for seconds before its signature failed

**How it showed.** 4 MB cost 2.1 s, and four such requests at once held `/ready` for 3.2 s.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Each object whose keys were out of order was read again when it closed, with all that it holds, so up to 254 times.

**Fix.** The order of each such object is noted as it closes, and one more pass writes them all.

**Test.** `json::sorting_nested_objects_costs_little_more_than_sorting_one` in `event`.

**Cost.** While a text is read, each unsorted object takes about a hundred bytes.
