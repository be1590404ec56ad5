# A kicked user's backdated messages were shown, if there were enough of them

**How it showed.** A kicked user built on its last parent. A resident showed 500 of 700 such messages, and a member 24 of 40 large
ones.

**Cause.** Events that are not new were hidden only if their sender was banned. That was so for every client more than 512 events
behind, and for every gap of a member, and the sender controls both.

**Fix.** One rule holds at any age: a message is hidden if the present forbids it, unless it is an ancestor of what forbids it. A
resident applies it in `Present::evading`, against the first kick, leave or power levels of an unbroken line. A member knows only
the newest of those. A page's frame names the messages of former members, and `hide_backdated` asks the witnesses about their
ancestry.

**Test.** `evading::a_resident_hides_a_burst_of_backdated_messages_and_shows_what_was_said_before` and
`a_member_hides_backdated_messages_in_a_gap_and_shows_what_was_said_before`.

**Cost.** What a user said on one side of a partition, while it left or was kicked on the other, stays hidden in old pages too. A
member asks its witnesses one question for each former member who has spoken in a page, and such a page, also of `messages`, waits
for them.
