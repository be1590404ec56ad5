# A stale member answered a ban with 200 and sent nothing

**How it showed.** A moderator had banned a user, who was let back in while the member got no feed. The same ban again was answered with the old event, and the
user stayed joined. A further user who had been kicked was told that it had joined, in the same way.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The member took a request for a repeat if its own view had the same content, however old that view was.

**Fix.** The view answers only if the event has not left the server yet, or once the witnesses have confirmed the heads at a time after the request came.
Otherwise the request gets 503. A first fix sent the ban again from the stale view. That failed if the moderator had more power than whoever lifted the ban,
since the resolution then applies the new ban first.

**Test.** `sending::a_ban_that_others_have_lifted_unseen_waits_for_the_feed_and_then_takes_effect` and
`sending::a_further_user_who_was_kicked_unseen_is_not_told_that_it_has_joined`.

**Cost.** A repeated state event or join on a member waits for a round of the feed, which takes up to three seconds, and gets 503 while the member is stale.
