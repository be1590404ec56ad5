# The promise check blames a certificate that it verifies without the room's create event

**How it showed.** Seed 5600004 broke line 3 for two certificates on the `history` basis. Made again with `prove`, both fail without `--create`, and with it
both give the answer that the servers had claimed.

**Cause.** They are for rejected events that do not descend from the create event, for which [`verify` needs `--create`](../../docs/protocol/certificates.md).
The check does not pass it.

**Fix.** None yet. `calls.py` should pass `--create` on that basis.

**Test.** None so far, other than that seed.

**Cost.** None.
