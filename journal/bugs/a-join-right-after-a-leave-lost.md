# A join right after the user's own leave got 200, and the user stayed out

**How it showed.** A server's only user left a restricted room and joined it again at once. It stayed out in 9 of 9 tries.

**Found by.** A model that tried other projects' bug reports and real clients.

**Cause.** The leave had not reached the contact, which took the user for joined. Its template lay beside the leave and had no authoriser. Nothing looked at the state after the merge.

**Fix.** While our copy of a room that is not public ends with the user's own leave, a template that cites the membership before it is asked for again, for up to five seconds. A join that our copy shows to have lost at its merge gets 503.

**Test.** The scenario `join-right-after-a-leave-holds`.

**Cost.** Such a join waits for the leave to arrive.

**What failed.** Refusing such templates for good was not built: a leave can lose at the contact, and the user could then never return.
