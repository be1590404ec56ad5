# A server's new key was refused after 32 changes, and later after about 100

**How it showed.** Another server logged "no room for another key document", and refused the new key.

**Found by.** A model that tested the operator's tools.

**Cause.** Each document lists all earlier keys, one server's documents have a limit, and none was ever dropped. After about 150 changes our own document also grew past what others fetch.

**Fix.** The limit first became one of bytes. Now a full server also loses the documents whose keys the others from the same source all list as retired. Our own document has only the newest retired keys that fit.

**What else was weighed.** Dropping such documents at once would be simpler, but a later one may give a key an earlier expiry, and a Synapse that asks us then needs the old one.

**Test.** `a_server_may_change_its_key_many_times` in `keyring/archive.rs`, with 400 changes.

**Cost.** The limit is now over 4,000 keys. Keys that are more than 150 changes old come only from notaries and from rooms' documents.
