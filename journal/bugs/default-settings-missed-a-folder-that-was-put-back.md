# On default settings, a folder that was put back went unnoticed

**How it showed.** After 10 seconds the server took messages of a user whose ban it had acknowledged.

**Found by.** A model that listed what the documents admit.

**Cause.** With the key in the data folder, there was no place for the notes of its age.

**Fix.** They go into `DATA.notes`, beside the folder. If that cannot be made, the server starts and warns. A trial makes none.

**What else was weighed.** Taking each start for a possible loss would need the operator after an ordinary restart. A place in the home folder would outlive every working folder.

**Test.** The scenario `folder-that-is-put-back-on-default-settings-is-noticed`.

**Cost.** One more fsync for each commit on default settings. A snapshot of the whole disk still takes the notes along.
