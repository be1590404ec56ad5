# A server that had left acknowledged a knock that had been taken back

**How it showed.** A user of a server that had left the room took a knock back, and knocked again without `via`. That got 200, and the room still had the leave.

**Found by.** A tester of the fix for [servers that have left](a-decline-stayed-on-a-server-that-had-left.md).

**Cause.** The leave went through another server, so our copy still had the first knock. The second passed for its retry.

**Fix.** On a server that has left, a knock is a retry only by its `txn_id`. Any other gets 403, and is told to use `via`.

**Test.** `leaving::a_knock_that_was_taken_back_is_not_acknowledged_again_by_a_server_that_has_left`.

**Cost.** A true retry without a `txn_id` gets that 403 too.
