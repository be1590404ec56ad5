# A join was answered "verified" although its user was not in the room

**How it showed.** `POST …/join` gave 200 and sent nothing when the user had just left, or when a member's first user had been banned while
a second stayed. A join whose contact was lost stayed `verified` for good while every witness refused it, after a concurrent ban and in
every restricted room.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The stored join was returned unless it was withdrawn, which happens late, and on a member only when the whole server is out.
Refusals were only listed. The newcomer kept its own copy of a restricted join, without the authoriser's signature.

**Fix.** Every request looks the membership up, in the room or by asking the witnesses (`POST joined`), and makes a new join if the user is
out. `threshold` refusals by witnesses withdraw a join that no feed has brought. The authoriser's signature is taken from the welcome's
certificate.

**Test.** `member_joins::a_user_who_leaves_and_at_once_joins_again_is_in_the_room`,
`a_member_s_banned_first_user_is_refused_while_its_second_goes_on`, `a_join_that_only_its_contact_has_and_the_witnesses_refuse_is_withdrawn`
and `a_restricted_join_is_offered_to_others_with_its_authoriser_s_signature`.

**Cost.** A new endpoint. A repeated request on a member takes a round trip to the witnesses, and gets 503 while too few answer. If the
first user joins anew while a second is still in the room, the timeline starts afresh and says `limited`.

## A template from before the first join

Under packet loss, a user was invited, joined, left and was invited again. Its second join was hedged by one on a lagging contact's template, which cited the first invite. Their merge chose the old leave, since the inviter's clock was slow.
The wait for a template covered only one that cites the join before the leave, and only until a further invite came. It now covers the user's last 16 memberships, until the next join.
The test is `every_membership_before_a_leave_is_left_behind_until_the_next_join`. The run itself was seen once, and was not repeated. A server that was only a member keeps no such line, and waits for nothing.
