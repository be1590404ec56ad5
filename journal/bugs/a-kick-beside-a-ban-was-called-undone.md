# A kick was called undone although its user was still out of the room

**How it showed.** One moderator denied a knock while another invited that user, and `audit` reported a state reset. With over 256 forward extremities it did so
for a kick that had lost to a ban, and the repair that it advised would have lifted the ban.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Any other membership](a-backdated-join-hid-an-undone-ban.md) counted as lifting a kick.

**Fix.** Only a join lifts a kick. A ban is still lifted by anything but a ban.

**Test.** `crates/explain/tests/explain/resets.rs`: `a_kick_is_not_undone_while_its_user_stays_out`.

**Cost.** None.
