# A source forged power levels in our own user's name

**How it showed.** Clients saw them as the room's state after a gap.

**Found by.** A model that held the documented limits against the promises.

**Cause.** No signature of an assumed entry is checked, since its key may be lost.

**Fix.** Once the room has our join, it has all entries of an earlier server of our name. So an unknown one that our keys have not signed is left out, and our present entry takes its place. Refusing the whole state would have stopped the room.

**Test.** The scenario `source-cannot-forge-our-user-s-power-levels`.

**Cost.** Our state then differs from the source's in that entry.

**In another server's name.** That stayed open at first, since a true entry whose key is lost looks the same. [Checking a source](../checking-a-source.md) has the rule that replaced this fix.
