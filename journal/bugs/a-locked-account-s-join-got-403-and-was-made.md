# A locked account's join got 403, and was made

**How it showed.** After an accepted loss, somebody registered a lost name, and was invited to a room in which that name had once been. The join got 403, and the room had that user as joined.

**Found by.** A model that checked a record of clients' requests against the promises.

**Cause.** The server learns a name's past in another server's room only by joining it. Every request is checked again after it has been carried out, so that a locked account reads nothing, and that check also refused what had been written.

**Fix.** The second check withholds only the answer to a `GET`. A write that was made gets its 200, and the account's next request gets the 403.

**What else was weighed.** Leaving the room again would send an event that nobody has asked for, and may fail. If the name was registered by its owner, she would also need a new invite once the operator has given it back.

**Test.** The scenario `refused-join-of-a-locked-account-is-not-made`.

**Cost.** The room has a user who can do nothing until the operator gives the name back.
