# Over a slow link, large create events kept a restarted replica from becoming ready

**How it showed.** With 64 create events of 60 KB and 4 Mbit/s, it was not ready after 120 seconds, although it lacked nothing.

**Found by.** A model that tested the replicas.

**Cause.** A page of the list of rooms had 64 create events of any size, and 5 seconds.

**Fix.** A page ends at 64 KiB too.

**Test.** The scenario `replica-restarts-over-a-slow-link`.

**Cost.** More requests for such rooms.
