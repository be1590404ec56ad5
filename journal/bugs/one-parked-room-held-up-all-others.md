# One parked room held up all others

**How it showed.** At `limits.rooms`, a parked create event kept every room's parked events waiting, and turned each 409 into a 429. And while 120,000 events were released, a 409 in another room took 12 s.

**Found by.** A model that tested the order of arrival.

**Cause.** One lock and one loop released all rooms, and the loop ended at its first error.

**Fix.** Each room has its own lock and its own outcome. A batch that fails is put off, and its room's 503 names the cause.

**Test.** The scenarios `one-parked-room-too-many` and `other-room-is-released` in `tools/known-issues`.

**Cost.** A batch that keeps failing is tried again only after up to a minute.
