# A contact could leave a bad signature on a newcomer's create event

**How it showed.** It was found by reading. A signature under a key ID that the newcomer did not know stayed on the stored copy. Whoever
knew that key, such as a replica, would refuse the room.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The join checked the contact's copy, and then stored that one and not the verified one.

**Fix.** It stores the verified copy.

**Test.** `odd_inputs::a_contact_cannot_leave_a_bad_signature_on_the_create_event`.

**Cost.** None.
