# `/sync` gave an event after its descendants, without `limited`

**How it showed.** A message that had come blank, and was then redacted, came at the head of a later timeline. On a member, a timeline also had events before their own ancestors.

**Found by.** The promise check's layout `mixed`, seeds 3, 503, 504, 606, 622 and 642. A model that tested the clients saw the same after a return to a `world_readable` room.

**Cause.** Withheld events were given late, but only unhidden ones said `limited`. And a member's timeline is in the order of arrival, in which a lagging branch can come from its end, and a new feeder can bring what was a gap.

**Fix.** A span says `limited` if a late event has been overtaken, also at a handover. A member's begins after the last event that has an ancestor later in it.

**Test.** `late-content-comes-with-limited` and `return-to-a-readable-room-is-synced-in-order` in `tools/known-issues`, and the table beside `last_early` in `users`.

**Cost.** More `limited`. A member reads a span's events once more, with the 64 before it.
