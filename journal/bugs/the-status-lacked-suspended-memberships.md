# The status lacked a membership that was suspended for want of witnesses

**How it showed.** Only the log named the room.

**Found by.** A model that tested the operator's tools.

**Cause.** The status listed running memberships alone.

**Fix.** It lists the others as read-only, with a warning that names the ways out.

**Test.** The scenario `status-lists-a-suspended-membership`.

**Cost.** None.
