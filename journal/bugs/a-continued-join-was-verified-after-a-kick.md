# A join that went on after a crash said `verified`, although its user had been kicked meanwhile

**How it showed.** The repeated request got 200, no new join was made, and the user stayed out.

**Found by.** A model that tested joins and members.

**Cause.** Stage 1 offers an earlier request's event again, and proves only the state before it.

**Fix.** If stage 1 ends with an event from before the request, the server asks whether that still stands, as for any old join, and otherwise makes a new one.

**Test.** The scenario `continued-join-lets-a-kicked-user-in` in `tools/known-issues`.

**Cost.** A round trip for such a join.
