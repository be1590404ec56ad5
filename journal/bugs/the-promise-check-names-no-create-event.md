# The promise check blamed a certificate that it verified without the room's create event

**How it showed.** Seed 5600004 broke line 3 for two certificates on the `history` basis. Made again with `prove`, both fail without `--create`, and with it
both give the answer that the servers had claimed.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** They are for rejected events that do not descend from the create event, for which [`verify` needs `--create`](../../docs/protocol/certificates.md).
The check did not pass it.

**Fix.** `calls.py` passes `--create` for just those events, by its own copy of the room. Any other certificate must still pass without it.

**Test.** `tools/promise-check/test_calls.py`, on the room of that seed.

**Cost.** None.
