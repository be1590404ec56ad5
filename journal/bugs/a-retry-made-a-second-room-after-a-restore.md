# A retry made a second room after a restore

**How it showed.** A server without replicas was restored from a backup that lacked a room. It gave 503 for that room, and the retry of `POST /rooms` made another.

**Found by.** A tester of the core.

**Cause.** The request asked only whether the list of rooms was complete, which it counts as once a lone server has recovered.

**Fix.** It also gives 503 while the server may lack rooms.

**Test.** `retrying::the_retry_of_a_room_adds_no_name_and_makes_no_second_room_after_a_loss`.

**Cost.** After such a loss, no room is made under a new `txn_id` until `roomstate accept-loss`.
