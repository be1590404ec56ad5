# A member with a full timeline never became a resident while its room was busy

**How it showed.** With 50,000 events and ten messages a second, the join stayed at `whole_state`. On the room's notaries it was then withdrawn.

**Found by.** A model that tested joins and members.

**Cause.** Each attempt read and hashed the whole timeline, and was given up if the feed had moved meanwhile.

**Fix.** The timeline is read once, in steps, and each attempt reads only what is new.

**Test.** The scenario `member-becomes-a-resident-in-a-busy-room` in `tools/known-issues`.

**Cost.** None.
