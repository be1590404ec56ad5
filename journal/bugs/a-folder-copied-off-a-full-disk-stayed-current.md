# A folder that was copied off a full disk stayed current

**How it showed.** The copy acknowledged a ban. A later start on the original had no loss, and lacked it. So it was if the first disk was not mounted meanwhile.

**Found by.** A model that tested the operator's tools.

**Cause.** The copy made a new file in the old notes before it raised their age, only warned when that failed, and then forgot those notes.

**Fix.** The age comes first, and is written in place. If the old notes cannot be written or found, the copy leaves a link to its own in the user's state folder, where the original looks at its start.

**Test.** The scenarios `original-on-a-full-disk-is-old` and `original-on-a-disk-that-was-away-is-old`.

**Cost.** None. The link helps only if both run as one user on one machine, and hold the same signing key.
