# A second user's join left a room partial until a restart

**How it showed.** A second user joined while the members were fetched and the witness was down. The contact then failed for five seconds. Nothing retried afterwards.

**Found by.** A model that tested the Synapse module.

**Cause.** That join had no held parent, so the guessed state was empty and Synapse raised an `AssertionError`. The module retried only after a `FederationError`.

**Fix.** Each own join without a proof gets one at step 3. The fetching is repeated after any failure, while a user is in the room.

**Test.** The scenario `second-join-leaves-no-room-partial`.

**Cost.** None.
