# A member whose last message's parent had vanished could neither send nor become a resident

**How it showed.** It had answered a message that only its feeder and one witness had. Those went for good, and every later send got 503.

**Found by.** A model that read the handover.

**Cause.** Each new event cited the outbox, which no witness could take. And a room had to take every acknowledged event before it took over.

**Fix.** Such messages become owed, and enter the room when their parents do. Later events do not cite them, and a handover does not wait for them.

**Test.** The scenarios `member-talks-on-although-its-last-message-s-parent-has-vanished` and `member-becomes-a-resident-although-its-last-message-s-parent-has-vanished`.

**Cost.** A user's later message can reach the room before an earlier one.

**What no fix can do.** An acknowledged state event still holds the member up. Its holders may be gone or only cut off, and the member hears the same in both cases. Going on
[would answer from before that write](a-new-resident-lacked-its-own-acknowledged-event.md), so only the operator can give it up.
