# A refilled witness never sent Synapse a member's event

**How it showed.** Synapse was down when a member's message was acknowledged. The witness lost its disk, and Synapse still lacked the message a minute after its return.

**Found by.** A model that tested the operator's tools.

**Cause.** The list of events that members have handed to us is not copied, and a follower that was found again got only our own.

**Fix.** After a loss or an import, the follower is [asked for its forward extremities](a-banned-synapse-s-queue-was-lost.md#longer-queues). Those of the newest 1,024 events that do not lie behind them are owed to it, unless they are a follower's.

**Test.** The scenario `member-s-event-reaches-synapse-after-its-witness-is-refilled`.

**Cost.** Synapse may get such an event from two residents.

## Longer backlogs

Older events were not sent. Nor were they without any loss, once a follower had been down during 4,096 of them, since the list drops its oldest.

**Fix.** The search goes back to an event that the follower shows, which is sought at doubling distances. That also serves a witness without a user, which is told no forward extremities.
The list notes the newest event that it has dropped, and up to there any event may have been a member's.

**Test.** The scenarios `member-s-long-backlog-outlasts-its-witness-s-disk` and `member-s-very-long-backlog-arrives`.

**Cost.** One more request for each follower after a loss or an import, and up to a dozen if it has purged its history. A follower that lags so far also gets other residents' events from us.
