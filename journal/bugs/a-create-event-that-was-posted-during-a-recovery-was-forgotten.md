# A create event that was posted during a recovery was forgotten

**How it showed.** A room's file was damaged before any replica had a copy. The client posted the create event again, and got its acknowledgement. The room then stayed `joining` on all replicas for good.

**Found by.** Seed 719838275 of the simulation.

**Cause.** Posting the create event is what makes a room whole that is whole nowhere, and it was noted only for a partial room. This one still counted as whole, and became partial a moment later, when no replica had it.

**Fix.** The post is also noted while the room is catching up. The note counts if the room turns out to be partial, and goes when it has caught up as a whole one.

**What else was weighed.** Refusing the post until the recovery has ended needs no note, but would refuse it for as long as one replica is down.

**Test.** The scenario `create-event-posted-again-during-a-recovery`.

**Cost.** One more commit for such a post.
