# A kicked moderator's knock on a fork got its backdated redaction obeyed

**How it showed.** After the kick, its server sent a message, a redaction, a leave and a knock, on a parent from before the kick. The resident and a member erased the admin's message, and the member showed the backdated one.

**Found by.** A tester of the fix for long lines of memberships. The bug is older.

**Cause.** The knock becomes the entry, and the kick is not in its line. `reach_of` and `precede_first_loss` followed only that line. A member did not even ask if the entry was a leave that cited the join, which can win after a knock on a third branch.

**Fix.** While a user is out of the room, a kick beside the event that ended its join counts like that event, for redactions, for a resident's pages and in a witness's answers. A former moderator can backdate a kick,
so one counts only under the newest power levels and membership of its sender that do not descend from it. A member asks its witnesses about what precedes a user's own leave.

**Test.** In `evading`: `a_knock_on_a_fork_gets_nothing_backdated_past_a_kick`, `a_kick_behind_a_knock_still_counts_once_its_sender_has_lost_the_right`, and against overreach `a_former_moderator_s_backdated_kick_hides_nothing_of_a_user_who_has_left`.

**Cost.** A frame with a user's message and its own leave waits for one question to the witnesses. For a user with a kick outside its line, a page or a question takes a few more passes through the events since that kick.
If two moderators kick a user at once, a message must now precede both kicks. Eight such kicks count at most, and none by a sender who is out of the room and has such a kick itself.
