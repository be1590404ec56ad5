# A retry after a lost disk makes a second event, if only another resident had the first

**How it showed.** A server that was cut off from its replica refused a message for want of a copy, but had passed it on to another resident. It lost its disk, and refilled while that resident was paused. The client's retry made a second event, and then the first came back.

**Cause.** An event is stored and shared first, and copied second. After the refill the server and its replica have the same bytes as if the first try had never arrived. Gossip that is still on its way to a replica has the same effect, since [only copies carry a ticket](a-late-copy-doubled-a-retry.md).

**Fix.** None yet. Asking the other residents after a loss only narrows the window, since nobody can wait for a stranger without a bound. The cure is that no server but a replica may get an event before it has its copies. That takes a class of events that are stored but withheld from gossip, pulls, feeds, followers and the parents of others' events, and has not been built.

**Test.** `retry-after-a-lost-disk-makes-no-second-event` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
