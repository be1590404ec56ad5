# After creating a room with a very large create event, the server never started again

**How it showed.** Every start ended with `the event takes 65544 bytes with its signatures`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The event was measured with the shortest possible signature, and signed with a longer key ID. Some places parsed what they had
signed, and this one did not.

**Fix.** Servers sign with `Pdu::try_sign`, which measures the result. The door and `can_start_room` measure every copy too. What is stored
already is read without the limit, so such a room opens with all its events.

**Test.** `odd_inputs::a_create_event_that_its_signature_makes_too_large_is_refused`,
`a_folder_with_copies_that_are_no_longer_taken_opens_with_all_its_events`.

**Cost.** The door writes out each event of over 5 KB once more, to measure it.
