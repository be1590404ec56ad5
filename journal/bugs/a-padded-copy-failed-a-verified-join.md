# With the module, one padded event failed a join although the witnesses had a good copy

**How it showed.** The contact added a junk signature of 70 KB to one event of the state. The user got 413, and no other
server was tried.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** No hash covers signatures, so that copy counted as whole. Synapse measures events only when it stores them, and
then gives up the whole join.

**Fix.** A copy that is too large for Synapse counts as left out, whether the contact or a witness gives it, and the
witnesses are asked for another.

**Test.** `python/roomstate-synapse/tests/test_joins.py`: `test_copies_that_are_too_large_are_replaced`.

**Cost.** Each event of a join's state is encoded once more, on another thread.
