# A member that became a resident served words that it had erased

**How it showed.** In a partition a moderator redacted a message, and the member obeyed. On the other side that moderator was kicked. After the heal the member became a resident, and served the content again.

**Found by.** A tester of the clients and connectors.

**Cause.** The room judged the redaction anew once it had caught up, and ignored it, since the kick did not build on it. The handover told it nothing of the member's judgements.

**Fix.** At the handover the room obeys each redaction that the member's timeline has obeyed, as far as that reached there.

**Test.** `member_timelines::a_member_that_becomes_a_resident_still_obeys_a_redaction_that_crossed_its_sender_s_leave`.

**Cost.** The handover reads those redactions. Until then the room's file may hold the content, as it does of any target while it catches up. A redaction that has left the timeline is judged anew, since the member has forgotten it.

## Still open

A tester of this fix got the words back in two ways: the redaction had left the member's timeline, or the member was kicked and then joined anew as a resident.
No fix was tried for either. The member would have to keep its judgements apart from its timeline, and hand them to any later copy of the room. Until then, have a present moderator redact the message again.

`promotion-keeps-an-erasure-that-has-left-the-timeline` and `new-join-keeps-a-member-s-erasure` in `tools/known-issues/erasures.py` are expected to fail.
