# A lying witness and one that lacks a ban moved a member off that ban

**How it showed.** A member trusted two of three witnesses, and showed a ban that two had signed for. It was then cut off with the third, which had never had the ban, and with one
of the two, which had been put back to before it. It moved to their heads and said `stale: false`. Its state was right for those heads.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A move to another branch needed [one signer that had held the member's heads](a-restarted-member-lost-a-ban.md), and that one could be the liar.
By reading, a hostile feeder could also have kept such signatures until the third had the ban.

**Fix.** All signers must be known holders, each since before the time that it signs. One of them is honest, and dates heads without the ban to before that.
The member must also know their clocks, since one that is ahead makes old times look fresh. Whoever signs for the member's own heads is a holder from then on.
Any other is asked with `ancestry`, which costs it no merge. The same holds for the first move after a join, which used to take any signers.

**Test.** `member_safety::a_witness_that_lies_and_one_that_lacks_a_ban_do_not_move_a_member_off_that_ban`, and `holders::tests`.

**Cost.** A move to another branch under a new signer takes a round or two longer. In a heal it waits until the feeder has merged the bans that this signer holds, and the member is stale meanwhile.
That has not been measured in a large storm. If the honest holder loses the heads for good and the liar signs nothing, the member is stale until its operator acts.
