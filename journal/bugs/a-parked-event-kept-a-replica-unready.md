# Beside an assumption, one parked event kept a replica from becoming ready after a restart

**How it showed.** A server in the room pushed one message under a key that it never published. The other replica then stayed at 503.

**Found by.** A model that tested the fixes to losses and deletions.

**Cause.** [Its hand-over](a-replica-never-became-ready-beside-an-assumption.md) waited while any event of the room was parked, since that might lie before the gap.

**Fix.** It waits only after a loss, and only for a parked event that the pull has met and the replica has in its room.

**Test.** The scenario `replica-restarts-beside-an-assumption-and-a-parked-event`.

**Cost.** None.
