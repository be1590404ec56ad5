# `audit` found no reset among more than 256 forward extremities

**How it showed.** Ten backdated messages of a banned user gave a finding. With 300, the audit found nothing and exited
with 0.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A merge of more than 256 heads cannot be traced, and the search then returned nothing.

**Fix.** Of heads with the same state, only one is traced. Past 256 different states, the losses are listed without a
reason. `explain` exits with 3 if a server has left heads out of its answer.

**Test.** `crates/explain/tests/explain/resets.rs`: `a_reset_is_found_however_many_heads_there_are`.

**Cost.** The audit compares every distinct head's state with the present one.
