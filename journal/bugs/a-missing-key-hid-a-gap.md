# A resident that lacked one key stopped for good, and called its old state complete

**How it showed.** While a resident was down, a server joined a room without notaries and vanished, and a user was banned. The resident then showed the user as joined, with `waiting: 0` and `caught_up: true`. That happened even if its replicas had the key. A wiped server never became ready while a witness with an event in the room was down.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A pull dropped the events that it could not check, and recorded nothing. A replica was not believed about a known server, a witness or a notary.

**Fix.** A room stores which events it could not take from whom, and counts them in `waiting`. If that server is one that the operator has named, the room says `caught_up: false` and signs no fresh time. A start takes all of each replica's key documents, and a running server asks its replicas for those that it misses. If nobody trusted has the key, [nothing can be done](../catching-up.md) but to say so.

**Test.** `converging::a_gap_that_the_contact_has_built_on_is_admitted_until_the_operator_accepts_it` and `a_replica_lends_the_new_key_of_a_known_server`. `a_witness_s_key_from_a_replica_counts_only_for_events` guards the limit.

**Cost.** A new table. A chosen contact that lies can keep a room in doubt, until it is banned or the operator dismisses it. A replica is believed about every key, but about a witness's or a notary's only for events.
