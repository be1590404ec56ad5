# An event awaited only one of its keys

**How it showed.** An event with two signatures stayed at 409 when the second one's key came. Posted again it resolved, but still counted as waiting.

**Found by.** A model that tested the order of arrival.

**Cause.** It was parked under the first unknown key alone, and nothing else removed a parked copy.

**Fix.** It also awaits any further key of that server. A parked copy goes once the room keeps a whole one with good signatures.

**Test.** The scenario `second-key-comes-late` in `tools/known-issues`. Also `parking::a_parked_copy_goes_once_its_room_has_another`.

**Cost.** A server's parked events are screened again for each new key of it.
