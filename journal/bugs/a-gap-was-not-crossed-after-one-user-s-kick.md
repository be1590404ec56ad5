# A gap was never crossed if one of our two users was kicked within it

**How it showed.** After 100 seconds the gap was still open, and the status said falsely that Synapse took us to be out of the room.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Synapse's forward extremities come from `make_leave`, which was always asked for the same user.

**Fix.** After a 403 another user is tried, of up to 16 that are drawn anew each time.

**Test.** The scenario `gap-is-crossed-although-one-user-was-kicked-in-it` in `tools/known-issues`.

**Cost.** A server that refuses us gets up to 16 requests in place of one.
