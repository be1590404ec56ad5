# A restored server does not get a closed room back from a server that has joined and left since the backup

**How it showed.** After a minute it still answered 503 and pointed to `accept-loss`, though the other server was up and had every event. It gave no wrong
answer.

**Cause.** By reading: a server that is out of the room offers neither its joins nor what the other has lost. In a world-readable room this is new, since [a
closed room no longer pulls from strangers](a-restored-server-pulled-from-a-banned-one.md) after a loss. That fix stays, because it keeps a banned server out.

**Fix.** None has been tried yet. A server that has left could offer the other's own events to it, as one in the room does.

**Test.** The scenario `restored-server-catches-up-from-one-that-came-and-went`, which is expected to fail.

**Cost.** None.
