# A room that was moved whole waited for a vanished resident, if the new folder had the old path

**How it showed.** The scenario of an earlier bug failed: after export and import, the room gave 503 until `accept-loss`. A container or a service has a fixed path.

**Found by.** The scenarios of earlier bugs.

**Cause.** [Such an import may be old](an-import-hid-the-loss-of-a-whole-disk.md), and the notes had only a number of commits, which an import begins anew.

**Fix.** A room's count also has the number and the sum of its events' IDs, in the same write. They are left out while the room has a loss, an assumption or a waiting event. An import that has just those events waits for nobody.
A model that tested this found two holes. The sums are now ignored if a copy of the folder has gone on elsewhere. And no event is denied until the loss is accepted, since it may have been parked.

**What else was weighed.** A note at each export would have to be withdrawn, with an fsync, before the next event.

**Test.** The scenario `whole-import-in-the-old-place-needs-no-operator`. `old-import-in-the-old-place-waits`, `old-import-waits-where-a-copy-has-gone-on` and `old-import-waits-for-a-parked-event` guard the other side.

**Cost.** 36 more bytes in a write, which earlier versions pass over. A room that this version has never written to still waits. The loss of the accounts and of any other rooms stays listed.
