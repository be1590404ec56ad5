# A member whose last message's parent had vanished could neither send nor become a resident

**How it showed.** It had answered a message that only its feeder and one witness had. Those went for good, and every later send got 503.

**Found by.** A model that read the handover.

**Cause.** Each new event cited the outbox, which no witness could take. And a room had to take every acknowledged event before it took over.

**Fix.** Such messages become owed, and enter the room when their parents do. Later events do not cite them, and a handover does not wait for them.

**Test.** The scenarios `member-talks-on-although-its-last-message-s-parent-has-vanished` and `member-becomes-a-resident-although-its-last-message-s-parent-has-vanished`.

**Cost.** A user's later message can reach the room before an earlier one.

**State events** cannot be set aside, since going on [would answer from before that write](a-new-resident-lacked-its-own-acknowledged-event.md). The member keeps [signed copies](a-vanished-witness-pins-a-restarted-member.md) of
their ancestors instead, and gives those to the other witnesses. The scenario is `member-talks-on-although-its-state-event-s-parent-has-vanished`.
Without such copies, as when its only witness has gone, only the operator can give the event up.
