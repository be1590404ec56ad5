# A member lacked a ban and said `stale: false`

**How it showed.** Nine seconds after all witnesses showed a ban from a far branch, a member gave the user as joined, and called itself up
to date. So did a member with a slow clock just after a restart.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Staleness read only the time until which the heads had the witnesses' chosen parents. An unmerged ban shows in the other signed
time. After a restart the stored times were read without the witnesses' clocks.

**Fix.** `stale` and `age_ms` go by the older of both times. The choice of feeder still goes by the first, or all members would search
during a heal. Restored heads are stale until they are proven and a witness's clock is known. A witness that has not been asked is taken to
be as far ahead as any that has.

**Test.** `recency::tests::heads_become_stale_with_the_older_of_their_two_ages` and
`restored_heads_are_stale_until_they_are_proven_and_give_way_to_no_older_ones`. They replace a test that required restored heads to keep
their age.

**Cost.** Members say `stale` during a heal, and for a second or two after a restart. One that has reached no witness since its start stays
stale.
