# A user who joined just as its server's last user went was told that the server had left

**How it showed.** The join got 200, and its sends got 403 for some seconds.

**Found by.** A model that tested joins and members.

**Cause.** The membership ended on answers that were several round trips old.

**Fix.** The ending holds up new events, and asks the witnesses again if a join is on its way. A join that meets an ended membership begins a new one.

**Test.** The scenario `second-user-who-joins-as-the-first-leaves-can-talk` in `tools/known-issues`.

**Cost.** None.
