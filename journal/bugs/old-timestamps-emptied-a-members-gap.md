# One user's old timestamps made a member drop other users' messages from a gap

**How it showed.** A member that had been down lacked 20 of 20 honest messages, without `limited`. All residents were honest.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Links that only old events cite move to a second, slower gap. A late backdated event had opened that one with newer heads, which
led to those links already, so an honest page was empty.

**Fix.** A gap keeps the oldest heads of all its links. A page that was asked for under other heads is dropped.

**Test.** `gaps::tests::links_that_move_to_a_newer_gap_keep_the_heads_from_before_their_own`.

**Cost.** None.
