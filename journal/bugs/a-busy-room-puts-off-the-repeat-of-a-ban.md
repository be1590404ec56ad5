# A Synapse that was banned during its join is not told while the room is busy

**How it showed.** A joining Synapse ignored its user's ban, and the resident's users sent four messages a second. In five rooms of six it still showed that user as joined after 30 seconds, and until the talk stopped.

**Found by.** A tester of [the fix](a-synapse-that-was-banned-while-joining-was-not-told.md) for quiet rooms.

**Cause.** By reading, each new event makes the pause in `Joining::repeat` begin anew.

**Fix.** None has been tried. The pause could end at a deadline that is kept with the ignored place.

**Test.** The scenario of `tools/known-issues/followers.py`, which is expected to fail.

**Cost.** None.
