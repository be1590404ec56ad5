# A stranger's signatures took all the threads that check events, almost uncharged

**How it showed.** A stranger to a private room had 32 keys under each of 130 IDs, and sent events with 130 valid signatures. That cost 145
seconds of processor time in 45, and the operator's `POST /events` took 13 s.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** An event was charged by its length alone. Every signature was then tried under every key of its ID, twice.

**Fix.** Before any check, the deliverer is charged for every signature under every key that may have made it, and is refused once its
budget is used up. That holds for transactions, gossip, fetched and parked events. The leader of a pull now pays for further signatures as
well as for further keys. Joins and invites are checked by their handlers, whose time already counts against their address.

**Test.** `exhausting::a_stranger_pays_for_every_key_under_which_its_signatures_are_tried`.

**Cost.** None for an event with one or two signatures.
