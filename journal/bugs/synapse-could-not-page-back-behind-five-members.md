# Synapse could not page back behind five members

**How it showed.** Synapse logged each member's answer as one of five denials, after which it stops.

**Found by.** A model that held the documented limits against the promises.

**Cause.** Synapse asks the oldest servers first, and gives up after five answers of 4xx. Members gave 404.

**Fix.** A member answers `backfill` with 300, after which Synapse asks the next server. After a 5xx it would leave the member alone in all rooms. Relaying was not built: the member would see history that it may not read, and Synapse asks the same server for states next.

**Test.** The scenario `member-uses-up-none-of-synapse-s-tries-to-page-back`. One with five members passed without the fix, since on SQLite Synapse asks in any order.

**Cost.** The spec names no such status for that endpoint.
