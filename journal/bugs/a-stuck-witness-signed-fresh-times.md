# A witness that knew of a gap signed that its old heads were complete

**How it showed.** Witnesses said `waiting: 1` themselves, while their member showed a banned user as joined and was not stale. A banned user's join was verified although contact and witness had both saved the ban, which lacked a parent.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Freshness looked only at resolved events.

**Fix.** A witness signs no time while its present is in doubt: see `node/src/rooms/completeness.rs`. An event that the operator has posted raises a doubt after waiting 5 seconds, and replicas tell each other of those. One that a member has pushed never does.

**Test.** `converging::a_witness_signs_no_fresh_time_while_an_event_waits_that_was_posted_to_its_replica` and `a_posted_event_that_lacks_its_key_puts_a_server_and_its_replica_in_doubt`. `a_member_s_waiting_event_puts_neither_a_server_nor_its_replica_in_doubt` guards the other side.

**Cost.** A posted event that never resolves keeps a witness's members stale, until `roomstate accept-loss`. A new table, and a new field between replicas.
