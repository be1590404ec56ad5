# A member's own message undid its own ban

**How it showed.** A moderator banned a user, was demoted, and another user spoke, all on one member within 30 ms. The ban was gone.

**Found by.** `planning::a_member_s_late_retry_of_a_message_is_refused_only_if_it_may_have_left_and_would_undo_something`, which failed only where the feed was slower than those three requests.

**Cause.** A member cited its last own event together with the feed's heads. Until the next frame, those heads are that event's ancestors, so the message merged the state from before the ban with the demotion.

**Fix.** It cites no head that its own chain of events leads to.

**What failed.** The first guess was the retry after a crash, which had just been changed. The room's graph showed that any three such requests will do.

**Test.** That test. Without the fix, none of eight runs on a less optimised build passed.

**Cost.** None.
