# A member's user never got the room in `/sync`, if its join was merged late

**How it showed.** A second user of a member server joined through the client API, and got 200. The residents and the member's own state had that join.
But `/sync` and `/joined_rooms` had no room, also after a new login.

**Found by.** The storm with `--clients 3`, in 2 of 18 small runs. Both members had arrived at the heal.

**Cause.** The users' index looked a new user up only when an event about that user reached the timeline. A feed can bring a join unmerged, before
any state has it. The look then found no entry, and nothing looked again. A gap in the feed hid the bug, since it makes the index look at every user who has a join,
and so did a large room, in which the index does not take its list of users for whole.

**Fix.** Each new state now covers all users for whom the member has made a join. In 30 further storms none failed, and a temporary log line showed the new rule at work in 5.

**Test.** `member-lists-the-room-for-a-user-whose-join-is-merged-late` in `tools/known-issues`. A join on a far branch did not show the bug, since its merge came with a gap.
Nor did one beside 200 messages, since the feed took it as a head at once.

**Cost.** One more local read for each new state of a member.

## Another server's invite or ban

The same held for an invite or a ban of a user without an entry, if only the feed brought it: in three runs of three, that user's list never had the room.
A mark now keeps the users whom the timeline has named and the state lacks, and each new state is asked about them. Beyond 64 such users, all members are searched, as after a hole in the timeline.
The test is `member-lists-the-room-for-a-user-whose-invite-is-merged-late`.
