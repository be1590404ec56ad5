# A member that became a resident served words that it had erased

**How it showed.** In a partition a moderator redacted a message, and the member obeyed. On the other side that moderator was kicked. After the heal the member became a resident, and served the content again.

**Found by.** A tester of the clients and connectors.

**Cause.** The room judged the redaction anew once it had caught up, and ignored it, since the kick did not build on it. The handover told it nothing of the member's judgements.

**Fix.** At the handover the room obeys each redaction that the member has obeyed, as far as that reached there.

At first those were only the ones in its timeline, and a tester got the words back in two ways: the redaction had left the timeline, or the member was kicked and then joined anew.
So the judgements now lie in a table of their own, `member erasures`, which outlasts the timeline and the membership. A room also takes them whenever it is opened or has caught up, since a later join may have no member to hand over.
They go when the room is deleted, or the join is refuted.

**Test.** In `member_timelines`: `a_member_that_becomes_a_resident_still_obeys_a_redaction_that_crossed_its_sender_s_leave`, `an_erasure_outlasts_a_member_s_timeline`, `an_erasure_outlasts_a_membership` and
`an_erasure_reaches_a_room_that_no_member_hands_over_to`.

**Cost.** A row of about 120 bytes for each redaction that a member obeys, which `limits.timeline_events` does not bound. A room that has ignored any redaction reads those rows when it is opened.
Until it has caught up its file may hold the content, as it does of any target. What had left the timeline of an earlier version is judged anew, and so is everything after a lost disk.
