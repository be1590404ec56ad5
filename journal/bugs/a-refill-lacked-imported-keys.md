# A wiped replica never became ready if it had held an imported room whose servers were gone

**How it showed.** Two replicas began from copies of one imported folder. One lost its disk, and stayed at 503 for all its rooms.

**Found by.** A tester of the core.

**Cause.** Replicas shared only key documents, and a key from an import or a backup is in none.

**Fix.** A server also takes its replicas' pinned keys, at `records/pinned`: all at each start, and later those that it misses. It files each that is new to it as a lent document, so the key counts for
events alone and is passed on with the other documents. It signs no request, speaks for no witness or notary, and is not signed as a notary. A key that is pinned here under the same ID keeps it out.
Copying the keys as rows of their owner would have been shorter, but would let a replica make up a witness's key, and would not help a replica that has never had the import.

**Test.** `handing_back::imported_keys_come_back_and_count_for_events_alone`.

**Cost.** One more request to each replica at a start, of about 100 bytes for each pinned key. With `borrow_keys = false` the operator still has to pin the keys again.
So does the operator of a refilled notary that is to sign those keys.
