# The first start after an upgrade retired the key, if it lacked `--signing-key`

**How it showed.** It made a new key in the data folder, and published the true one as retired.

**Found by.** A model that tested the operator's tools.

**Cause.** [The guard against that](a-start-without-the-key-s-flag-retired-the-key.md) reads a row that earlier versions have not written, and took its absence for a key inside the folder.

**Fix.** Either place now has a row. An intact folder with neither, and with neither a key nor a succession key, does not start.

**Test.** The scenario `first-upgraded-start-without-the-key-s-flag-retires-no-key`.

**Cost.** None. If the key was in a read-only place, the succession key is in the folder, and that first start still looks like a wish for a new key.
