# A member made two events under one `txn_id` if its client hung up

**How it showed.** About once in a thousand retries after a hang-up, on a busy machine, the room had the message twice.

**Found by.** A model that checked a record of clients under faults.

**Cause.** The hang-up dropped the request with its turn at authoring, but its write to the outbox went on in another thread. The waiting retry could look for the transaction before that write.

**Fix.** A turn ends only once the writes that began in it have ended (`member/authoring.rs`). That covers every holder of the lock. Making the tables' own lock asynchronous would have ordered
the reads too, but a waiter that is not polled would then stop all others.

**Test.** The scenario `member-makes-one-event-although-its-client-hangs-up`, and `only_a_write_that_began_in_a_turn_holds_up_the_next`.

**Cost.** An author may wait for one more write of the feed, which its own write would have waited for.
