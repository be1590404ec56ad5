# A kicked user's backdated messages were shown, if there were enough of them

**How it showed.** A kicked user built on its last parent. A resident showed 500 of 700 such messages, and a member 24 of 40 large
ones. After a first fix, a member that had been down still showed one, and obeyed such a redaction, if a later ban or later power
levels descended from it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Events that are not new were hidden only if their sender was banned. That was so for every client more than 512 events
behind, and for every gap of a member, and the sender controls both.

**Fix.** One rule holds at any age: a message is hidden if the present forbids it, unless it is an ancestor of the first kick,
leave or power levels of the unbroken line that forbids it. A resident applies it in `Present::forbidden`. A frame names the
messages of former members that it cannot settle, and a member's `hide_backdated` asks the witnesses about those.

**Test.** `evading::a_resident_hides_a_burst_of_backdated_messages_and_shows_what_was_said_before`,
`a_member_hides_backdated_messages_in_a_gap_and_shows_what_was_said_before` and
`a_later_ban_or_later_power_levels_do_not_make_a_member_obey_a_backdated_redaction`.

**Cost.** What a user said on one side of a partition, while it left or was kicked on the other, stays hidden in old pages too. A
member asks its witnesses one question for each former member who has spoken in a page, and such a page, also of `messages`, waits
for them. So does an update, but not for a plain goodbye. `ancestry` has a new field.
