# A server's 32nd change of key is refused by those that have seen the earlier ones

**How it showed.** After 32 changes, another server logged "no room for another key document", and refused the new key.

**Found by.** A tester of the operator's tools.

**Cause.** At most 32 key documents are kept of one server, and none of a needed server is dropped.

**Fix.** None has been tried. Dropping a document whose keys are all in the new one is not enough: the new one may give them an earlier expiry, and events need the old one.

**Test.** `a_server_may_change_its_key_many_times` in `keyring/archive.rs`, marked `should_panic`.

**Cost.** None.
