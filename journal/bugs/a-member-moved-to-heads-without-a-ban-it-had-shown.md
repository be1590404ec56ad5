# After a heal a member moved to heads that lacked a ban which it had shown

**How it showed.** With a threshold of 2 among 4 witnesses, a member lost three bans for under a second, and was not stale.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The rule for a move to another branch assumed that its signers had held the bans before the member got them. That holds only if
any two sets of signers overlap.

**Fix.** Such a move needs one signer that is known to hold the member's heads. The member asks other signers about its heads, and then
counts only what they sign afterwards.

**Test.** `holders::tests::witnesses_that_got_a_ban_after_the_member_cannot_move_it_to_heads_without_that_ban`.

**Cost.** Such a move takes a round or two longer. At first the rule [lapsed at a restart](a-restarted-member-lost-a-ban.md).
