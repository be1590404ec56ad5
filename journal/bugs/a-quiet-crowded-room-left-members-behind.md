# In a quiet room with more than 19 forward extremities, members never caught up

**How it showed.** After a burst of concurrent joins or messages, members had no state or another one than the residents, with `unmerged:
0`, until somebody spoke.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A feed has 19 heads. Only new events merge the rest, and dummy events were sent only for far branches of large rooms.

**Fix.** A resident that feeds or witnesses a feed sends dummy events while the room is that crowded. It waits for a random time first, and
stops when its events no longer help, so that hundreds of residents do not make a crowd of their own. Updates say how many extremities they
leave out.

**Test.** `member_timelines::a_member_gets_the_state_of_a_quiet_room_with_more_forward_extremities_than_a_feed_has_heads` and
`a_member_says_how_many_forward_extremities_its_heads_leave_out`.

**Cost.** One dummy event for every 19 extremities, and a new last field in a feed's update. Rooms in which no resident's user may
send them are [another entry](a-crowded-room-in-which-nobody-may-speak-left-members-behind.md).
