# The documented upgrade dropped the events of a server that had gone

**How it showed.** `import` left out an event whose key only the room's notaries had vouched for, and all that followed gave 409. The guide's loop ignored the exit code.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** `GET /keys` gives only our own sources, and `import` could not read a room's documents.

**Fix.** `import --documents` believes the room's notaries for that room's events, and stores their documents in its file. Nothing of them is pinned. The guide's steps stop at the first failure, and refuse while events wait or are parked.

**Test.** `salvaging::an_import_with_the_room_s_documents_keeps_the_events_of_a_server_that_has_gone`.

**Cost.** None.
