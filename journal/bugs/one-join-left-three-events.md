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
