# A refill passed over a replica's waiting events whose key it lacked

**How it showed.** A server acknowledged an event that it could only park, and that waited for its parent at the replica. After losing its disk it became ready and answered 404. After the replica had lost its disk too, the event was nowhere.

**Found by.** A tester of the core.

**Cause.** Fetching a replica's waiting events kept those whose signatures could be checked, and looked neither at the others nor at the room's refusals.

**Fix.** The others are taken unchecked and parked, whatever the limit. A refusal with a retry hint puts the sync off.

**Test.** `handing_back::a_waiting_event_comes_back_to_a_replica_that_lacks_its_key`.

**Cost.** While the key is lacking, each sync with that replica fetches those events twice, where it was once.
