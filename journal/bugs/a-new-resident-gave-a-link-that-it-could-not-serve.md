# A server that had just become a resident gave a state whose `history` link was 404

**How it showed.** In seed 107 of the simulation, a newcomer was asked for the state at an event that it lacked. As a member, it asked its witnesses. It became
a resident before they had answered, gave their answer, and denied the event when the link was followed.

**Cause.** Who answers for a room was decided only when a request began.

**Fix.** It is decided again when a member has its answer. If the server is a resident by then, it answers as one. **Still open**, by reading: a link that was
given just before that moment is 404 until the resident has the event.

**Test.** `member_joins::a_member_that_becomes_a_resident_while_it_asks_its_witness_answers_as_a_resident`. Also seed 107 in `simulation::a_seed_replays_exactly_and_another_does_not`, which failed without the fix. Other changes can redraw that seed.

**Cost.** None.
