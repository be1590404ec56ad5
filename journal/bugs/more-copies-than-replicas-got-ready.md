# Three replicas with `copies = 3` got ready, and could never acknowledge anything

**How it showed.** Every write got 429 for ever. In the same way `log.level = "warning"` was taken, and turned the whole log off.

**Found by.** A model that tested the operator's tools.

**Cause.** Neither setting was checked.

**Fix.** Both stop the start, and say why.

**Test.** The scenario `more-copies-than-replicas-stop-the-start`.

**Cost.** None.
