# A server that had just become a resident gave a state whose `history` link was 404

**How it showed.** In seed 107 of the simulation, a newcomer was asked for the state at an event that it lacked. As a member, it asked its witnesses. It became
a resident before they had answered, gave their answer, and denied the event when the link was followed.

**Found by.** The simulation.

**Cause.** Who answers for a room was decided only when a request began.

**Fix.** It is decided again when a member has its answer. If the server is a resident by then, it answers as one.

A link that was given before that moment was still 404 until the resident had the event. So a member lists the events to which it links outside its timeline, and at the handover those of its timeline
that the room lacks. While the room lacks a listed event, its link is served as a member serves it. Asking the witnesses about every unknown event was tried first, but they deny none, so every 404 became a 503.

**Test.** `member_joins::a_member_that_becomes_a_resident_while_it_asks_its_witness_answers_as_a_resident`. Also seed 107 in `simulation::a_seed_replays_exactly_and_another_does_not`, which failed without the fix. Other changes can redraw that seed.
`member_joins::the_answers_and_links_of_a_member_hold_while_it_lacks_the_event_as_a_resident` shows the earlier link.

**Cost.** The new table `member links`, with a row for each such event. The first answer about one waits for a commit.
