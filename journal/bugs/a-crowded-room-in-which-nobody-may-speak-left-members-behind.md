# In a room where no resident's user may send messages, members never caught up with a burst of joins

**How it showed.** 40 users joined on one parent in a room with `events_default: 50`, and it fell quiet. The member kept another state than the
residents, and said `unmerged`.

**Cause.** A feed has 19 heads, and only a dummy event merged the rest. That needs the power to send messages.

**Fix.** If none of its users has that power, a resident waits 9 seconds more, so that others go first. Then one of its users repeats its own
join, with the same content. The rules allow that to every joined user.

**Still open** if the feeder and all witnesses are mirrors without any user, since they can sign no event at all. Two ways were worked through and
not built. With more heads in a feed, the member would no longer know the state before its own next event, which can cite only 20, and a witness
resolves 64 at most. And if members merged, a feeder could make them send by claiming `unmerged`, and hundreds would make a crowd of their own.

**Test.** `member_timelines::a_member_gets_the_state_of_a_crowded_room_in_which_no_resident_may_send_messages`. What is open has the scenario
`member-catches-up-where-no-resident-has-a-user`.

**Cost.** One membership event that changes nothing for every 19 extremities. In a public room, state resolution lets any join win over a
concurrent kick, so this one undoes a kick of that user that the resident has not received yet. It never undoes a ban.
