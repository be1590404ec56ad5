# Around a removal a member's timeline silently lacked events, and redacted content stayed

**How it showed.** A member that was down while 1,200 messages and its kick passed lacked 961 of them, without `limited`, and still served a
redacted one. After a new join, an old token skipped what had passed meanwhile, a client could get a message twice, and the copy of the
state served a redacted topic.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** At a removal the member fetched one page and cleared its gaps. A new join went on with the old positions and the old copy.

**Fix.** What lies before the removal is a gap like any other, and is filled afterwards. What cannot be read any more leaves an empty
position, which says `limited`. A new join begins a new timeline and deletes the copy.

**Test.** `member_timelines::a_removed_member_s_timeline_is_whole_up_to_the_removal` and
`after_a_new_join_an_old_token_is_limited_and_state_that_was_redacted_meanwhile_is_gone`.

**Cost.** Events can still come after `removed`, while `has_gap` is true.
