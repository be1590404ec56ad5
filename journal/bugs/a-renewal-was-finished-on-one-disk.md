# A renewal of bans was called finished while it was on one disk

**How it showed.** A server that stood in for a member kicked a moderator, and was cut off. It answered that 1,500 bans were renewed. After a lost disk some were on no server.

**Found by.** A model that read the code suspected it, and another reproduced it.

**Cause.** Renewed bans asked only the replicas for copies. By reading, a pass that failed at that was followed by one that found all renewed, and asked nobody.

**Fix.** Each pass ends by having the newest renewed entry saved elsewhere, as a send would. Until then the renewal stays stored, and the answer says `unfinished`.

**Test.** The scenario `renewal-of-a-stand-in-needs-a-second-disk`. A model that tested the replicas found the same on a member, whose outbox passed for renewed: `member-calls-no-renewal-finished-that-nobody-has`. A resident with replicas has no test of its own.

**Cost.** One more request for each renewal. Without replicas, an unfinished renewal still goes with its disk.
