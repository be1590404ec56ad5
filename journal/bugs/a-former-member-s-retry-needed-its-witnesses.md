# A resident could not answer a retry from its time as a member without its old witnesses

**How it showed.** A member sent a message with a `txn_id` and became a resident. With two of three witnesses down, the retry got 503, although the room held the event and took new ones.

**Found by.** A tester of what clients see.

**Cause.** The former member was asked first. Its timeline had been emptied by the handover, so it asked the witnesses for the event.

**Fix.** After the handover the resident answers a retry whose event it holds, unless the member has noted that the witnesses refused that event.

**Test.** `a_resident_answers_a_retry_from_its_time_as_a_member_without_its_witnesses` in `serve/sending.rs`.

**Cost.** Two more look-ups for each send with a `txn_id` on a former member.
