# A retried invite of a remote user was made twice

**How it showed.** The invited server was slow, and the client repeated its request under the same `txn_id` meanwhile. It got two answers, and the room had two
invites.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The ID was looked up before the invited server was asked, and noted only afterwards, in a commit of its own.

**Fix.** The requests of one transaction take turns. The invite carries the ID's hash, so it is found also after a crash between the two commits.

**Test.** `retrying::requests_at_once_make_one_invite_of_a_remote_user`.

**Cost.** None.
