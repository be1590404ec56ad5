# A damaged line waited for ever

**How it showed.** A line with a flipped bit was posted before its room. The room then had `waiting: 1` and was never caught up, the move's script failed, and such lines filled `parked_mib`. A pushed forgery did the same once its key had come.

**Found by.** A model that tested the fixes to parking.

**Cause.** [An earlier fix](another-key-under-its-id-dropped-a-parked-event.md) had every acknowledged event with a bad signature wait for another key under that ID.

**Fix.** Such a copy gets a verdict, and a further key of its signer still wakes it. That key is sought, but the status names it only while the room awaits the event. Copies with a verdict do not count against `parked_mib`. One that a replica has in its room waits as before.

**Test.** `parking::nothing_waits_for_a_bad_signature_and_a_further_key_still_mends_it`, and the scenarios `damaged-line-does-not-wait-for-ever` and `damaged-lines-do-not-fill-the-parking-space`.

**Cost.** Nothing tells a damaged copy from a good one under an unknown key with a known ID. So a room is caught up, and is exported, without the latter too, unless something cites it. A remote server's refused copies stay charged to it, since nothing else bounds them.
