# One join with junk signatures stopped a server and its replicas from ever starting again

**How it showed.** A stranger joined with hundreds of junk signatures under one long server name. The join was acknowledged. Later sends got
503, and every start ended with `the data ends too early`, in all rooms.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The packed form repeats the name for each signature, and so outgrew the 128 KiB through which it was read. A record with a good
checksum survives a repair, and a second failure stopped the server.

**Fix.** The packed form is read up to the size that any valid event can reach. A verified copy keeps four signatures of each required
signer, and four of all others. Copies that were stored with more lose the needless ones when they are read. A room that no repair helps is
closed alone, as a known loss with the cause `unreadable`.

**Test.** `odd_inputs::junk_signatures_under_a_long_name_are_not_stored`,
`a_folder_with_copies_that_are_no_longer_taken_opens_with_all_its_events`, and
`readers::an_event_that_is_signed_and_parsed_is_read_back_in_every_form` in `event`.

**Cost.** Signatures beyond those are not passed on. No format changes.
