# A replica that does not wait for a lost ban ends the wait of the other

**How it showed.** A was restored from a backup that lacks a ban, and the honest resident was silent. Its replica B had been emptied, or was restored and had missed the ban or lost its notes.
Within 10 seconds A gave the banned user as joined, with `caught_up: true`, and the banned server read a new message.

**Found by.** A tester of the fix that has replicas note removals. The bug is older.

**Cause.** By reading `sync/driver.rs`, an emptied room ignores its own note. B catches up from the banned server, and A then takes B for a whole source.

**Fix.** None has been tried. A could keep waiting for its noted bans whatever B says.

**Test.** The scenarios of `tools/known-issues/pairs.py`, which are expected to fail.

**Cost.** None.
