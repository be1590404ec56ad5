# A timeline dropped the messages that followed an unban on a far branch

**How it showed.** In a partition, 1,200 messages passed on one side. On the other a moderator unbanned or unmuted a user, who spoke. After the heal a resident's timeline passed over that message without `limited`, although `messages` showed it later.

**Found by.** A tester of the clients and connectors.

**Cause.** An unban counts only when it is merged, some seconds after the heal. The timeline had judged the message by then, and gives each event once.

**Fix.** A soft-failed message is shown if the replayed state allows it, and it descends from each entry that the replay replaces: its sender's membership, the power levels and the join rule. One whose unban has crossed a change of the same entry stays hidden, since only the merge can settle that.

**Test.** `unmerged::a_resident_shows_a_message_after_an_unban_on_a_far_branch_unless_that_has_missed_a_ban`.

**Cost.** One more check for each hidden message that is not merged.
