# One user's request stopped all of a member's sends in a room for good

**How it showed.** A user changed a display name and left `join_authorised_via_users_server` in the content. From then on every send got 503, also after a
restart.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The member did not check which signatures its event needs. A resident failed the whole delivery for the missing one, and the member counted only
receipts as refusals.

**Fix.** Members and residents sign with one function, which refuses an event that needs another server's signature. A receipt now names an event that cannot be
read or is badly signed, so an outbox that has one drains.

**Test.** `sending::an_event_that_needs_another_server_s_signature_blocks_no_later_one` and `sending::a_receipt_names_the_event_that_no_server_can_take`.

**Cost.** A receipt has the new field `is_invalid`. A member checks one more signature for each send.
