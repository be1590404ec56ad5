# After a heal, a server's next event passed over its own acknowledged events, and undid them

**How it showed.** B was cut off while A took 1,100 messages, and acknowledged Bob's join meanwhile. A second after the heal, it acknowledged a join rule that closed the room. After the merge, Bob was no member.
In the same way a demotion undid the moderator's earlier topic, a leave hid its user's last message, and a user who had left could set the topic. With 100 messages none of that happened.

**Found by.** A tester of the core.

**Cause.** The choice of parents moves to the heaviest branch, and may drop anything recent but a restriction. B's own events were then a lagging branch like any other, and its next event left them out until their merge was due.

**Fix.** A user's event takes in the server's own last events that the choice lacks, however far they are. Sixteen are remembered, since a dummy event or a planned one can be made beside another, and a restart finds them again.
The choice may still drop them. If it could not, every resident that had spoken during a heal would have to make a large merge, whether or not it spoke again.
This brought out a loop: a comparison that left a far tip early knew only some of its ancestors, and could add and remove the same parent for ever. It now works out the rest from the other tips.

**Test.** `a_user_s_event_descends_from_our_own_that_the_choice_has_dropped` and `a_tip_that_is_left_early_covers_the_ancestors_of_the_tips_that_it_covers` in `crates/protocol/src/parents/`.

**Cost.** A resident whose users speak both just before and just after it moves to another's merge makes a large merge of its own, inside the request. In `roomstate-lab scale`, large merges rose from 8 to 9 with
`--residents 200 --newcomers 400 --duration 200`, and from 6 to 10 with `--residents 40 --newcomers 200 --duration 60`. With 250,000 conflicts they rose from 27 to 34, and a join's p99 from 7.6 to 10.5 s.
If its own events are on an ancient branch, [the others hold that merge back](a-healed-resident-s-events-are-held-back.md) for a minute.
