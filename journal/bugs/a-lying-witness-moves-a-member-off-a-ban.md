# A lying witness and one that lacks a ban move a member off that ban

**How it showed.** A member trusted two of three witnesses, and showed a ban that two had signed for. It was then cut off with the third, which had never had the ban, and with one
of the two, which had been put back to before it. It moved to their heads and said `stale: false`. Its state was right for those heads.

**Cause.** A move to another branch needs [one signer that has held the member's heads](a-restarted-member-lost-a-ban.md), and that one may be the liar.
Only a ban that all witnesses hold is promised to stay, and this one was not. By reading, a hostile feeder could also keep such signatures until the third has the ban.

**Fix.** None has been tried. All `threshold` signers would have to be known holders. Every change of signers would then have each member ask a witness about its own heads
before it can move. Feeders change signers in a heal, just when the witnesses are over their budget for merges, so that needs to be measured in a storm. And a hostile witness
could keep a member for good on heads that the honest holder has lost.

**Test.** `lying-witness-moves-no-member-off-a-ban` in `tools/known-issues`, which is expected to fail.

**Cost.** None.
