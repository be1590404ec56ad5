# A moved folder and its original forgot each other

**How it showed.** The operator went back from a move, and a later start on the moved folder listed no loss. After a trial of the moved folder beside the running server, the original stayed current for good.

**Found by.** A model that tested the operator's tools.

**Cause.** Only the first start of a moved folder looked for its original, passed over a running one, and left no link.

**Fix.** It names itself in the original's notes, as a copy does. A running original is remembered, as [by a rehearsal](a-rehearsal-s-folder-passed-for-current.md).

**Test.** The scenarios `moved-folder-is-old-once-the-operator-has-gone-back` and `folder-from-before-a-move-is-old-after-a-trial-start`.

**Cost.** A moved folder that was tried beside its original has a known loss if that has committed anything since.
