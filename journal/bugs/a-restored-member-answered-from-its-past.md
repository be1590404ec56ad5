# After a lost disk, a member gave clients the state at its join, and words that it had redacted

**How it showed.** A replica came back empty while two of its three witnesses were out of reach. Its client had read the topic
"new", and got "old". On an old disk, `/sync` and `/event` had redacted words again until the gap was filled.

**Found by.** A model that held a record of all clients under faults against the promises. A model that tested the client API.

**Cause.** A membership that begins again from a saved join looked like a new one. The gate waited for fresh heads only while the
loss was open, never for the gap, and `/sync` does not pass it.

**Fix.** `member/restored.rs`. A membership stores which loss it has outlived. At a newer one it is *restored* until its witnesses
confirm its heads, and empties its timeline if a gap is open then. That is stored too, so no restart ends it. A restored member
gets no mark, and the gate holds its routes.

**Test.** `tools/known-issues`: `emptied-member-gives-no-old-state`, `restored-replica-shows-no-words-that-it-has-redacted`.

**Cost.** After a loss, older events come from residents. Until a restored member is confirmed or the loss is accepted, lists
of rooms get 503, and so do strangers to that room.

**Not taken.** Waiting for the gap: it may stay open for long, and the room would be shut meanwhile. Emptying the timeline at
every loss: two tests of the gate rightly want it back if nothing was missed.
