# A moved server that was started too early left the old folder current for good

**How it showed.** The first start failed for want of its port. A later start on the old folder named no loss, and lacked a ban.

**Found by.** A model that tested the operator's tools.

**Cause.** A running folder is not made old, and after the failed start the new one no longer counted as moved.

**Fix.** It counts as moved until a server has listened on it.

**Test.** The scenario `folder-from-before-a-move-is-old-after-an-early-start`.

**Cost.** None.
