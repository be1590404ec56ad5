# Filters, heroes, stand-ins and the state before a timeline differed from the specification

**How it showed.** `contains_url`, a timeline's `not_rooms` and `at` of `/members` had no effect. `state` lacked the entries that
its timeline replaced. A room with an empty name, or whose other user had left, had no heroes. matrix-nio kept a topic that a
merge had removed.

**Found by.** A model that tested the client API. A model that tried public bug reports and real clients.

**Cause.** None of it was built, and the stand-in for a removed entry had no fields.

**Fix.** They follow the specification. Stand-ins of known types have an empty or a default value. The reference lists what still
differs.

**Test.** `tools/known-issues`: `filters-and-the-state-before-a-timeline-are-matrix-s`, `room-without-a-name-has-heroes`,
`nio-drops-a-topic-that-a-merge-has-removed`.

**Cost.** None.
