# A member acknowledged an event on one witness's word, and the event never reached the room

**How it showed.** One witness said that it had saved a message and dropped it, and the member lost its disk two seconds after its 200. Or the only witness that had the
message lost its disk while the member was kicked, and no other would take it from a server that was out of the room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** One receipt was enough. A member trusts only that fewer than `threshold` of its witnesses lie, so one receipt shows nothing.

**Fix.** An acknowledgement needs receipts from `threshold` witnesses, which are asked at once. One of them is honest and in the room, so the event no longer depends on
the member's disk or on its place there. Letting a removed server deliver its old events was rejected: nobody can tell those from backdated ones.

**Test.** `sending::fewer_witnesses_than_the_threshold_acknowledge_nothing`.

**Cost.** A send takes as long as the slowest of `threshold` witnesses, and each of them gets a request. While fewer are in reach sends get 503 at once, where one witness
used to be enough for 30 seconds. The event is still made and offered, and a retry acknowledges it. With `threshold = 1` nothing changes: that operator relies on one
witness's disk. If that is lost while the member is kicked, the member keeps the event, and it reaches the room after the next join.
`copies` stays 0, since witnesses are no replicas and a member's replicas do not hold the room. The event outlasts the member's disk all the same.
