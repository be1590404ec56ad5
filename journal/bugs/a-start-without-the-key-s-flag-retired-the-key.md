# One start without `--signing-key` retired the server's true key for good

**How it showed.** That start made a key in the data folder, and published the true one as retired. The replicas refused it from then on.

**Found by.** A model that tested the operator's tools.

**Cause.** The folder's key counted as missing, although the folder had never had one.

**Fix.** The folder stores that its key lay outside, and then does not start without one.

**Test.** The scenario `start-without-the-key-s-flag-retires-no-key`.

**Cost.** Going on without a lost key takes `roomstate key`, as the error says.
