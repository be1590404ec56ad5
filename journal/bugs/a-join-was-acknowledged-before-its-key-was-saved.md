# A join was acknowledged before its key was on the disk

**How it showed.** In a room without notaries, a server was killed just after it had acknowledged a join, whose server then vanished. It had the join without the key, and no newcomer could check the history.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A fetched key was only queued, and written up to 20 ms later. The room's commit did not wait for that.

**Fix.** A room without notaries makes the queued keys durable before it commits. A room with notaries already saved its documents in its own transaction.

**Test.** `keeping::the_key_of_an_acknowledged_join_outlasts_a_kill`.

**Cost.** One more fsync for a commit that follows a new key, in rooms without notaries.
