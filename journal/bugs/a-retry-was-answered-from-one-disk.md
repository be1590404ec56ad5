# The retry of a refused write got a final answer from one disk

**How it showed.** With the replica down, a leave got 429 and its retry 200. After a lost disk the user was joined again. The retries of a kick, an alias, a registration and a logout got 403, 409, 400 and 401, each of which says that the change stands. On a member, a join right after a kick got 200 and was never made.

**Found by.** A model that tested the client API.

**Cause.** Join and leave had short cuts that answered from the users' index, which knows nothing of copies and lags behind a member's feed. The tables of accounts and aliases did not remember that a change lacked its copies.

**Fix.** The short cuts are gone. "Already so" is now a verdict of the [draft's condition](a-kick-beside-a-ban-lifted-it.md), and that entry is acknowledged like a new event. An equal kick or unban counts as a retry only if the earlier event met the same condition. A table counts its changes and those that are copied, and takes a start for one. A write is refused on its word only once they are equal. The retry of a refused alias or registration succeeds.

**Test.** `clients::writing::no_write_and_no_retry_gets_a_final_answer_from_one_disk`, which fails for a writing route that it does not know, and the scenarios `acknowledged-leave-survives-a-replica-s-disk` and `join-right-after-a-kick-is-made-or-refused`.

**Cost.** More requests get 429 while replicas are down, among them a join by a user who is joined. On a member, such a join waits for the witnesses.

**What the first fix got wrong.** A model that tested it found that on a resident that stands in for a member, a removed user's leave waited for ever for a copy of another server's event. Only our own need one. And a registration that was repeated with another name or password got 200 for the first. It now gets 403.
