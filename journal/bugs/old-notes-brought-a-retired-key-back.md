# Old notes brought a retired signing key back

**How it showed.** A server had changed its key on another machine. A backup was restored on the first, and it ran with the retired key from the notes there. So did a start without `--signing-key`, after the key had been moved out of the folder and changed.

**Found by.** A model that tested the operator's tools.

**Cause.** A missing key was taken from the notes, whichever they had.

**Fix.** A key that the folder has retired is not recalled, and the server does not start. Nor does it take such a key from the folder after it has run with one outside.

**Test.** The scenarios `restore-recalls-no-retired-key-from-old-notes` and `start-without-the-key-s-flag-brings-no-retired-key-back`.

**Cost.** None. An empty folder cannot tell that its notes are old.
