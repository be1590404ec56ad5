# A hostile template made a resident sign an event that no other server could read

**How it showed.** A server padded `join_authorised_via_users_server` in its template until the signed event had 65,544 bytes. The resident
built on it, and every other server stayed at 409.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The authoriser was copied for any membership, version and length, and the event was [measured before it was
signed](a-large-create-event-stopped-a-server.md).

**Fix.** An authoriser is taken only for a join from version 8 on, and only if it is a user ID of at most 255 bytes. Signing and the door
measure the event. One that is stored already is handed out as its redacted copy, if that fits. From version 9 on redaction keeps the
padding, so no copy of such an event exists that Synapse or we would take.

**Test.** `odd_inputs::a_template_cannot_pad_the_event_that_is_signed`,
`a_folder_with_copies_that_are_no_longer_taken_opens_with_all_its_events`.

**Cost.** None.
