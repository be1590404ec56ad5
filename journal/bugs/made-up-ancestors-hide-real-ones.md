# A member's made-up ancestors keep a server from asking for real ones

**How it showed.** One member left 4,200 messages waiting on A, each for a parent that it had made up. Then a client posted an event to A whose parent B held as rejected. A minute later it was still not resolvable. With 100 such messages it resolves within two seconds.
With 5,000 on each of three residents, a chain of 4,500 joins that was scattered over them was far from resolved after 90 seconds, where it takes 12.
That breaks [promise 1](../../SECURITY.md#what-one-hostile-server-cannot-do). Nothing is lost and no answer is wrong.

**Cause.** A request by ID names a random few of the missing events, so that those which nobody has cannot starve the rest. But `missing_to_ask` draws them from the first 4,096 alone, in an order that the earliest keep, also after a restart.
A member's allowance holds more than that. What the asked server's own deliveries wait for is drawn apart, so this hits the ancestors of events that a client has posted or a third server has delivered.
It also defeats [the half of each request that is kept for those](a-resident-was-asked-only-for-what-it-lacked.md), and is older than that. Pulling still brings every ancestor that a resident has accepted.

**Fix.** None yet, and none was tried. Ideas: draw from all missing events, or from each deliverer's in turn.

**Test.** `made-up-ancestors-hide-no-real-one` in `tools/known-issues/ancestors.py`, which is expected to fail.

**Cost.** None.
