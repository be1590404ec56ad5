# A member could not become a resident once its first residents or its first user had gone

**How it showed.** A request with `until: resident` fetched nothing if the residents of the day of the join were gone. Another user's request got 503 while the witnesses
were down.

**Found by.** A model that tested joins and members.

**Cause.** Stages 2 and 3 asked only the residents in the join's record. And only the first user's wish was stored before the witnesses were asked.

**Fix.** They also ask the request's contacts, the present witnesses and the member's residents. Any user's wish is stored first.

**Test.** The scenarios `member-becomes-a-resident-after-its-first-residents-have-gone` and `second-user-can-make-its-member-a-resident` in `tools/known-issues`.

**Cost.** A request that is refused for its user can still make the server a resident.
