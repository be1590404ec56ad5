# A reset's kind depended on the order of the lines

**How it showed.** Two merges side by side lost the same event. It was a `reset` in one order, and `overruled` in the other.

**Found by.** A model that tested the order of arrival.

**Cause.** The first report of a loss was kept, by local position.

**Fix.** The merge with the least depth, and then the least ID, is the one reported.

**What failed.** Keeping the gravest kind would take a trace of every merge of the same two branches, and was not built.

**Test.** `the_order_of_arrival_changes_no_reset_and_no_repair`, and the scenario `audit-in-two-orders`.

**Cost.** A merge that comes earlier in that order is traced again.
