# A failed join passed on any one contact's error

**How it showed.** With one contact down and one that did not hold the room, the join ended with a final 404. A liar could choose 403, 418
or 302.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Any refusal below 500 was copied into the answer.

**Fix.** A refusal is passed on only if it is 400, 403 or 404, most named contacts gave it, and no other offered a join. Otherwise the
answer is 502. The same holds for contacts that speak only Matrix.

**Test.** `join::tests::only_a_refusal_that_most_contacts_agree_on_is_passed_on`.

**Cost.** A banned user who names two contacts, of which one is down, gets 502 and not 403.
