# `keys add` passed over a file that was indented or had a byte order mark

**How it showed.** It exited with 0, and added nothing.

**Found by.** A model that tested the operator's tools.

**Cause.** It split at line ends, and skipped what it could not read.

**Fix.** It reads the file as a keys file is read, and refuses an entry that it does not know.

**Test.** The scenario `keys-add-passes-over-no-appointment`.

**Cost.** None.
