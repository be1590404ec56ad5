# A resident showed a banned user's messages while the ban was on a far branch

**How it showed.** A moderator who was cut off banned a user, who sent 1,100 messages meanwhile. After the heal the current state
had the ban, and `timeline` and `messages` showed those messages.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Events were judged against the state of the chosen parents. The restrictions counted only for new messages that were
unmerged themselves.

**Fix.** `Present::evading` hides, at any age, each event that the present forbids and that is no ancestor of the event which
first forbade it.

**Test.** `evading::a_ban_on_a_far_branch_hides_the_messages_that_it_does_not_descend_from`.

**Cost.** A page with messages of users who have since left takes one pass through the events between them and those leaves, for
each 64 such users.
