# The test of 16,400 siblings now and then made one event twice, and never ended

**How it showed.** `the_current_state_outlasts_16400_soft_failed_siblings` failed with "it never happened" in `be_pulled_from`. The server's log repeated
`cannot pull … too many events in one chunk`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The test's attacker told its siblings apart by a random number of 32 bits alone. Among 16,400, two are the same in 3 runs of 100. Asked for
1,024 events, the attacker then sent 1,025, and the server was right to refuse them each time.

**Fix.** The attacker counts its events.

**Test.** The same one, with its limits and its load unchanged. With one sibling doubled on purpose it failed in just this way.

**Cost.** None.
