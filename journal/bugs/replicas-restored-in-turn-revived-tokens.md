# If replicas were restored one after the other, logged-out tokens worked again

**How it showed.** The first was restored, and its loss accepted. The second then served clients at once, and its own `accept-loss` logged nobody out. A revoked token got 200, and the old registration token got a lost account's name.

**Found by.** Two models, which tested the operator's tools and the client API.

**Cause.** A replica whose loss was accepted no longer said that it had one. Its backup knew the other's disk, so it seemed to make that loss good.

**Fix.** With each replica's generation, a server stores the number of its own newest loss. It tells that replica if it has had a later one that is open, or was accepted without being made good. `readiness::are_records_back` then counts the disks: if more than `copies` have lost something, the loss ends for the rooms but not for the records. A replica that lacks records does not renew that number, so neither a restart nor a second restore hides it. With `copies = 0` the rooms hear their known residents too.

**What else was weighed.** Storing the time of an acceptance would rest on clocks, and would never trust that replica again.

**Test.** The table in `readiness::tests`, and the scenarios `replicas-restored-in-turn-revive-no-token` and `replicas-that-are-restored-in-turn-revive-no-token`.

**Cost.** Optional fields between replicas. After more lost disks than `copies`, clients, backups and new rooms wait for `accept-loss`, which logs everybody out.
