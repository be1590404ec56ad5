# A key was missed between the check and the parking

**How it showed.** It was not seen on a running server. An event whose true key came just after its signature had failed would have stayed parked until a restart.

**Found by.** Reading the code.

**Cause.** The keys under that ID were counted after the check, so the event awaited one more than the one that had come.

**Fix.** What an event awaits is worked out from a copy of the keys that is taken before the check.

**Test.** `a_key_that_comes_between_the_check_and_the_parking_wakes_the_event`.

**Cost.** None.
