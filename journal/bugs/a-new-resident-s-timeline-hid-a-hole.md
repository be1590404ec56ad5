# A new resident's timeline did not say `limited`, and gave events twice

**How it showed.** A reader that was behind when its member became a resident got the create event, once for each place at which the member would have said `limited`. It was not told `limited`.
It also got a message again that had come without its content, although that had been redacted meanwhile. And `messages` repeated an event of another branch after a member's token.

**Found by.** [The promise check](../../tools/promise-check/README.md), with the seeds 73113, 73108 and 73127.

**Cause.** The handover lists the member's last events by ID, and the create event stands for an empty position. `/sync` knew that, and the timeline did not. The list also forgot which entries were repeats,
which a member and a resident give only with their content. A resident pages back through its log, whose order need not be the member's.

**Fix.** `handed_over` in `node/src/timeline.rs` says `limited` for an empty position. The handover lists its repeats, and one that is redacted is left out.
The page after a member's token says `limited` if the log before it has a branch that the token does not lead to.

**Test.** The scenarios `new-resident-s-timeline-says-limited-where-its-member-s-did` and `new-resident-s-pages-repeat-nothing-unannounced`, and `blanking::a_former_member_does_not_give_a_blank_message_again_once_it_is_redacted`.

**Cost.** An optional field in the stored handover. An earlier version passes over it. A walk over up to 40,000 events for that one page.
