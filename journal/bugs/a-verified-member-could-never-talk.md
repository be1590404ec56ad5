# A verified join left a member that could never talk or read

**How it showed.** Its witnesses held an imported room and had no user in it. Every send got 503 "until a resident and its witnesses are in
reach", although all were.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A feeder asks only witnesses that are in the room, and said nothing when too few were left.

**Fix.** The feed says so. The member warns of it, and if its join named no `until` it becomes a resident once it is read-only.

**Test.** `member_joins::a_member_whose_witness_has_no_user_in_the_room_goes_on_to_fetch_it`.

**Cost.** A new message in the feed. A lying feeder can cost a member the history, if no other feeds it for 30 seconds.
