# Under overload, clients got an old state with 200, and 404 for their own messages

**How it showed.** With `limits.room_queue` at 16 and that queue full, the topic 5 was acknowledged and the next read gave 4.

**Found by.** A model that held a record of all clients under faults against the promises.

**Cause.** The job that marks a room for its users was refused like any other. The version still counted as marked, so readers
went on with the mark before it.

**Fix.** `Following::settle` asks for a new look if the last has failed, and returns that look's failure. `users/place.rs` is the
one place that turns the index into a refusal or an omission, and does so only if it finds no `Doubt`. A user whom the room has
never named still gets the stranger's 403.

**Test.** `tools/known-issues`: `overload-gives-no-old-state`.

**Cost.** More 429 and 503. A room whose look fails is looked at again at least every 30 seconds, even without a joined user.
