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

## With a gap between the two

The member has the same events whether or not the ban descends from the message. We had written that only a read which waits is right in both cases, but the ban can wait instead.

**Fix.** Before an update or a page of a gap is stored, `member/first_look.rs` searches for shown messages that its restrictions forbid. Where the timeline cannot tell, it has the restriction's entry proven, and asks the witnesses which of them are ancestors. The others are hidden in the same transaction.
Hiding on suspicion would hide honest messages instead, and tell every reader `limited` after each such ban.

**Test.** `member-shows-no-message-that-evades-a-ban-beyond-a-gap` and `member-shows-no-message-that-evades-a-ban-within-a-gap`.

**Cost.** One more search of 512 entries for a frame with a restriction, and of up to 2,048 for a page. Beside a gap, the ban of a user who has spoken lately takes two more round trips.

**What this fix got wrong.** A model that tested it found two bugs. While the witnesses were out of reach, their failure ended the whole feed at such a ban. Now that user's doubtful messages are hidden until the second look (`member-that-reaches-only-its-feeder-catches-up-past-a-ban`).
And an old kick in a page of a gap hid what its user, who had long come back, said meanwhile. A page's restrictions no longer judge what the feed appends (`old-kick-in-a-gap-hides-no-new-message`).
While the ban itself still lies in the gap, the state has it and the timeline has the message. The member says `has_gap` then.

## Without a gap

In the promise check's mixed layout, seed 83102, a member on default settings gave a moderator's message in its timeline 32 ms after it had shown that moderator's removal, which does not descend from the message.
It said `has_gap: false`. Two changes of the power levels were concurrent. That record is lost. Reading the code gave three ways to this, and it is not known which one that run took, if any.

| Way | Fix | Scenario |
|---|---|---|
| The member lacked the present power levels, and their proof took over 600 ms. It then stored the ban without a search | The search above needs no power levels, and waits for the ban's own proof | `member-shows-no-message-that-evades-a-ban-while-proofs-are-slow` |
| The witnesses allowed a hidden message under the heads that it had asked about, and a ban came before their answer | Such an answer is dropped, and they are asked again | `member-gives-no-message-late-that-evades-a-newer-ban` |
| It had shown an unmerged ban, and forgot that as soon as a feeder named no unmerged events | It remembers until the witnesses have signed that later heads lack nothing | `member-shows-no-message-after-an-unmerged-ban-that-its-next-feeder-lacks` |

## After an upgrade

A model that tested members found that one went on showing the evading messages that `f13052e7` had stored. Only a restriction that entered the timeline was listed for a search.

**Fix.** At its first start, a member lists the bans, the kicks and the present power levels of its timeline, and notes that it has.

**Test.** `upgraded-member-hides-a-stored-message-that-evades-a-ban`.

**Cost.** Two passes over each timeline, in the background. A reader that is quicker still gets such a message.
