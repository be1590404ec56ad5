# One request for a join left three events in the room

**How it showed.** A newcomer without witnesses had three honest contacts that were cut off from each other. Two saved a join each and could
not answer, and after 15 seconds it signed a third.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Getting in past any number of liars had been put before the limit of two events. Both cannot be had.

**Fix.** One request signs two at most, and then fails with 502 and `maybe_saved`.

A later request still signs another if, for 15 seconds, nobody in reach will take either event. That is the failed request's form of a withdrawal,
and cannot be avoided. In one run the two contacts have dropped the events for good, and in another they are cut off and bring them back
later. The newcomer sees the same in both. If it never signs again, two liars keep it out for ever in the first. If it does, the second has three events.

**Test.** `join::tests::one_request_signs_two_joins_at_most`. A test that wanted a join past three liars with secret parents now has one
such liar.

**Cost.** Without witnesses, two lying contacts that answer first can make a join fail. It must then be asked for without them.

**Since.** The second event goes to the template that most of the remaining contacts offer, and then by the order of `via`, where it went by the alphabet.
So an honest contact gets the user in past any number of failing ones with templates of their own, if it is named first or another offers the same template
(`join::tests::the_second_join_goes_to_the_template_that_most_contacts_offer_or_else_to_the_first_named`). One honest contact behind two liars cannot.
After the first liar has had its event, the other two answer alike: each lacks the other's parents, and shows its history only to a server that has joined.
