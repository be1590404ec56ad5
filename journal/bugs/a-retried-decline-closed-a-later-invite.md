# A retried decline closed a later invite

**How it showed.** A user declined an invite with a `txn_id`, and was invited again. A late retry of the decline returned the first event, and the new invite was gone from `GET /invites`.

**Found by.** A tester of the clients and connectors.

**Cause.** A user's own membership closed all its invites to the room, also when a retry only acknowledged it again.

**Fix.** It closes those that it cites, and those that had come when it was made. Both times are from this server's clock. A retry still does that, since a crash may have come between saving the event and closing them.

**Test.** `inviting::a_retried_decline_leaves_a_later_invite_open`, for a resident and a member.

**Cost.** None.
