# `audit` passed a room all of whose events were marked as outliers

**How it showed.** The column `outlier` of a joined room was set in every row. `audit` and `diff` exited with 0.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A room with outliers alone was taken for one to which Synapse is only invited, and its forward extremities were not looked at.

**Fix.** They are looked at whenever the room has a current state or a joined local user.

**Test.** `crates/cli/tests/real_rooms/databases.rs`: `no_table_loses_rows_unnoticed`.

**Cost.** None.
