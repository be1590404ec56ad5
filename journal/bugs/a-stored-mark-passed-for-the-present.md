# The first answers after a start believed the last run about caught-up and deleted rooms

**How it showed.** A server that started cut off said `caught_up: true` in its first `/sync`. The first list after a deletion had
the deleted room as joined.

**Found by.** A model that tested overload, and one that tested the operator's tools.

**Cause.** The index opens at the first request, and took its stored marks for current. A request waited only for rooms that were
still held.

**Fix.** When the index opens, each mark without evidence from this run loses `caught_up`. Requests also wait for rooms that only
have a mark.

**Test.** `tools/known-issues`: `first-sync-after-a-start-claims-no-old-evidence`, `deleted-room-is-in-no-user-s-list`.

**Cost.** One write when the index opens.
