# One JSON key in an event stopped every timeline, and kept a room from its replicas

**How it showed.** An event with the key `$serde_json::private::RawValue` made `timeline`, `messages` and `entry` give 500, `backfill` give
`null`, and `send` refuse a whole transaction. In a create event it kept the room off the list for replicas. `verify` accepted fields that
were wrapped in it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Events travelled in `serde_json`'s `RawValue`, which refuses that key, and `Value`, which unwraps it. So did ruma's requests and
responses.

**Fix.** Events and key documents travel as `json::Raw`, which nothing looks into, and whatever holds one is read by `json::from_slice`.
Matrix's bodies that hold events have types of our own. Refusing the key would have split us from Synapse.

**Test.** `odd_inputs::no_content_stops_a_timeline_or_a_command`, `a_room_with_any_create_event_comes_back_from_a_replica`.
`events_and_key_documents_have_one_reader` in the layout test keeps the other readers out.

**Cost.** A request with a syntax error is refused without its line and column.
