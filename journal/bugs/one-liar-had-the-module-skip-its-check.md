# One liar had the module skip its check, on default settings

**How it showed.** A contact's template cited a parent that nobody else had. The witnesses could not sign, the join went ahead, and Synapse took a state without a ban.

**Found by.** A model that read the documents, which admitted it.

**Cause.** The default `unverifiable: join` took the lack of signatures for a reason to go on.

**Fix.** The default is `join_if_unwitnessed`. A join goes ahead unverified only if `threshold` witnesses say that they lack the room, and too few are left to sign. A proxy's 404 does not count, and nor does the contact's word on the room's version.

**Test.** `DefaultSettings` in `python/roomstate-synapse/tests/test_evidence.py`, and the scenario `liar-cannot-make-the-module-skip-its-check`.

**Cost.** While too many witnesses are down, users can join no remote room. A room that they hold beyond a gap needs `assume_from`.
