# Heavy key documents kept every later newcomer from becoming a resident

**How it showed.** 310 events each needed a document of 230 keys. A newcomer stayed at `whole_state`, and named keys as missing that its
contact had.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** All documents for a chunk went into the room's 32 MiB of spare ones before any event was checked, so the first were dropped
before they were used, at every try.

**Fix.** Once that pool is crowded, events that have failed are checked under each page of their deliverer's documents, which are held
beside the pool. An event whose document is dropped just after its check no longer counts as verified.

The pool also went on counting documents that had been kept, and then dropped a server's new one in place of its old one. It no longer does.

**Test.** `odd_inputs::a_newcomer_gets_past_events_that_need_more_documents_than_a_room_holds_spare`,
`documents_that_events_need_do_not_push_a_server_s_next_one_out`.

**Cost.** In such a room a chunk's documents may be fetched more than once.
