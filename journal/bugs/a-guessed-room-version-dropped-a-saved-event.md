# A guessed room version dropped a saved event

**How it showed.** A redacted join of version 8 was acknowledged before its create event, and got 404 after it.

**Found by.** A model that tested the order of arrival.

**Cause.** It was read as version 6, where a redacted join counts. The release read it as version 8, and removed whatever it refused.

**Fix.** An acknowledged event that is refused for good stays parked with its verdict, also on the replicas and after a refill. It gets 409, which names it as `missing` and gives the reason in `refused`. It does not count as waiting, since it would not have in the other order.

**Test.** The scenario `redacted-join-before-create` in `tools/known-issues`. Also `parking::a_copy_that_its_room_refuses_keeps_its_verdict_until_a_good_one_comes`.

**Cost.** Such a copy uses its deliverer's allowance until a good one comes or the room is deleted. The verdict is worked out again after each start. Acknowledging only what passes under every version was not tried, since it refuses good events.
