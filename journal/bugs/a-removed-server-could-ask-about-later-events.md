# A removed server could ask about events after its removal

**How it showed.** Given their IDs, `shown` and `ancestry` told it which was a moderator's redaction, and in which order they came.

**Found by.** A model that tested overload.

**Cause.** They only asked whether it might read anything.

**Fix.** They refuse events that follow what it may read.

**Test.** The scenario `denied-server-learns-nothing-of-later-events`.

**Cost.** None known.
