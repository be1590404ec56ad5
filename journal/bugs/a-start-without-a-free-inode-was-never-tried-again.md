# A start on a disk without a free inode exited with 2, so systemd never tried again

**Found by** a model that tested the operator's tools.

**Cause.** SQLite reports that it cannot make its write-ahead log as `CannotOpen`, not as a full disk. That counted as a fault of the settings or the folder.

**Fix.** `CannotOpen` counts as a failing disk, but for the opening of the database itself, which makes no file and fails for want of rights.

**Test.** The scenario `start-without-a-free-inode-exits-with-1`.

**Cost.** A write-ahead log that only another user may open now gives 1 too, so the service is started again in vain. The message names no errno, which `rusqlite` does not give.
