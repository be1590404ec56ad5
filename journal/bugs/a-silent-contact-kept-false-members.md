# A contact that refused `/state_ids` kept its false members for ever

**How it showed.** The contact showed a banned user as joined, named itself as the room's only server, and answered 403.
Synapse gave up, and no witness was asked.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The contact's error escaped before the witnesses' turn, and Synapse goes through its servers only once.

**Fix.** Any failure of the contact, or 30 seconds without an answer, leads to the witnesses. They are sent the join if
they lack it. They are added to Synapse's servers from the saved proof, so also after a restart, and the round is
repeated while our user is in the room. With `unverifiable: refuse`, a proof that cannot be saved fails the join, and
one that cannot be read fails the start.

The first fix left a way open: the contact pushed an event behind a gap that only it could fill, and refused the state
there. Synapse mends the current state only once no event is partial. For such events the witnesses are now asked first.
If they lack the parent too, other servers have 30 seconds for the whole room, and then only the parents in hand count.
A whole state is counted only once the room is whole.

**Test.** `test_an_event_that_only_the_contact_knows_cannot_keep_the_room_partial`, and in the same file,
`python/roomstate-synapse/tests/test_joins.py`: `test_a_contact_that_refuses_cannot_keep_a_false_member`,
`test_nor_can_one_that_never_answers` and `test_the_room_stays_partial_until_enough_witnesses_are_back`.

**Cost.** In a room so large that an honest contact needs over 30 seconds, a witness is asked as well.
