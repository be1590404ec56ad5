# A member showed a message that evades a ban

**How it showed.** A message that had come before its ban stayed in the timeline, where residents hid it. So did one that came while the ban was shown and not merged.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** A member judged each message once, by the heads that it had then.

**Fix.** Once a ban, a kick or power levels are merged, `member/second_look.rs` searches the timeline for messages that they forbid and do not descend from. The witnesses
judge those in the background, and the result is stored. A message whose sender has an unmerged ban or kick is held back, and is given late if that loses.

That left a window, in which the promise check failed about half of its mixed runs: the witnesses could be busy, and a slow answer earned the search a rest of up to ten seconds. So `member/evasions.rs` hides what
the timeline itself shows to be no ancestor. It searches the newest 512 entries in the transaction that stores the restriction, and the rest before the witnesses are asked. They can overrule it, and clients are then told `limited`.

**Test.** `clients::members::a_member_hides_a_stored_message_once_it_turns_out_to_evade_a_ban_a_kick_or_a_mute`. The scenarios
`member-never-shows-a-restriction-beside-a-message-that-evades-it`, `member-hides-an-evading-message-while-its-witnesses-are-busy`,
`member-hides-a-message-that-came-before-the-ban-it-evades` and `member-hides-a-message-after-an-unmerged-ban` in `tools/known-issues`.

**Cost.** A pass over the timeline for each batch of restrictions. Beside a gap, one more for each unread parent on a restriction's way, up to 16.

**Tried first.** [Judging at each read](../clients-on-members.md#messages-that-evade-a-ban) made reads wait for witnesses.

**Beside a gap.** Any open gap used to leave all hiding to the witnesses. Now a message is hidden if it descends from every unread event that the restriction leads to, since none of those can then lead to it.
The scenario is `member-with-an-earlier-gap-shows-no-message-that-evades-a-ban`. Comparing the records' heights was written first, and is unsound: they count `auth_events`, and a sender chooses its `depth`.

**Still open.** If the gap lies between the two, the member has the same events whether or not the ban descends from the message. Hiding it on suspicion would hide honest messages instead, and tell every reader `limited` after each such ban.
Only a read that waits is right in both cases. `member-shows-no-message-that-evades-a-ban-beyond-a-gap` is expected to fail.

## Seen once without a gap

In the promise check's mixed layout, seed 83102, a member on default settings gave a moderator's message in its timeline 32 ms after it had shown that moderator's removal, which does not descend from the message.
It said `has_gap: false`. Two changes of the power levels were concurrent. The cause is not traced, and there is no scenario.
