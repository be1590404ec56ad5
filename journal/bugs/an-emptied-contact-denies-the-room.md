# A join through a contact that has lost the room gets 404

**How it showed.** Both contacts of a join had lost their disks. They answered their own API with 503 for that room, and the newcomer with 404, which it passed on. Its next join passed.

**Found by.** The promise check, as line 24 of seed 7400001.

**Cause.** Only the local API turns an unknown room into 503 while a server without replicas may lack rooms.

**Fix.** None has been tried. The routes of a join could do the same.

**Test.** The scenario of `tools/known-issues/contacts.py`, which is expected to fail.

**Cost.** None.
