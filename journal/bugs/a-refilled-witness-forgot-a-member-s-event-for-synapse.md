# A refilled witness never sent Synapse a member's event

**How it showed.** Synapse was down when a member's message was acknowledged. The witness lost its disk, and Synapse still lacked the message a minute after its return.

**Found by.** A model that tested the operator's tools.

**Cause.** The list of events that members have handed to us is not copied, and a follower that was found again got only our own.

**Fix.** After a loss or an import, the follower is [asked for its forward extremities](a-banned-synapse-s-queue-was-lost.md#longer-queues). Those of the newest 1,024 events that do not lie behind them are owed to it, unless they are a follower's.

**Test.** The scenario `member-s-event-reaches-synapse-after-its-witness-is-refilled`.

**Cost.** Synapse may get such an event from two residents. An older one reaches it only as the ancestor of a newer.
