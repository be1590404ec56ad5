# A moderator's large bans put off its own ban, and a flood the closing of a room

**How it showed.** A moderator made 64 bans of 60 kB and 5,000 messages side by side. Its own ban took 20 seconds. If it went on forking and the client gave up after 8 seconds, it was never banned.
In a room with 1,100 bans, 5,000 joins on an old parent put off a new join rule by up to 15 seconds.

**Found by.** A tester of [the fix](a-moderator-s-ban-still-undoes-its-bans-on-some-forks.md) that caused it.

**Cause.** Before each of 256 dummy events, the resident went over the whole room, and read and checked up to 1,024 restrictions. With more than that it took one to be endangered, even by a join rule.

**Fix.** A request finds the endangered restrictions once, and then looks only at the events that are added. A join rule endangers none. The ban now takes 0.9 to 2.5 seconds, and the join rule no noticeable time.

**Test.** `crowds::large_bans_do_not_multiply_the_work_before_the_ban_of_their_sender`, which compares the processor time with that for small bans, and `closing_a_room_in_a_crowd_brings_no_other_event_however_many_bans_there_are`.

**Cost.** Restrictions that arrive while the dummy events are being sent [are sought twice more](a-ban-amid-the-merges-was-undone.md), and no more often.
The request holds 8 bytes for each event since the oldest endangered restriction.
