# In a crowded room, a deliverer's forged events seem to be checked again for free under each page of its documents

**How it showed.** Only by reading `verify_page_by_page` in `node/src/keys/seek.rs`. It can cost processor time, and no answer.

**Cause.** [Fetched signatures are paid for](fetched-signatures-were-not-charged.md) once, under the keys that the room has.

**Fix.** None so far. A charge for each page was written, and left out because no test showed it at work.

**Test.** None. With many forged events the deliverer ran out of budget on the old code too, and with one it did so on neither.

**Cost.** None.
