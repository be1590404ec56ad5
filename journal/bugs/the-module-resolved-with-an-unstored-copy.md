# The module resolved with a copy of an event that Synapse had not stored

**How it showed.** Two Synapses got the same events in the same order, and only one kept an invite. Power levels had
come twice, whole and blank, or after their own redaction.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A mirror kept for good the copy that Synapse was about to store. But Synapse keeps its earlier copy, or
redacts the new one, and neither evicted the room.

**Fix.** Before each resolution, the mirror compares the copies that it took unsaved with their rows, and the unsaved
copies with those that it holds. If content or rejection differ, the room is dropped and Synapse answers.

**Test.** `python/roomstate-synapse/tests/test_copies.py`, which compares with a stock Synapse after every event.

**Cost.** One small query at most for each resolution. A differing copy costs one resolution by Synapse, and loading the
room again.
