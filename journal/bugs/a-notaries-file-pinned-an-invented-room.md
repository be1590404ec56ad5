# With `--believe-notaries`, a real event verified under an invented create event

**How it showed.** A stranger proved an event without parents under a create event of its own, and supplied the file of notarised
keys. `verify` called that accepted event rejected, and exited with 0.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The create event in that file was taken as if the user had given it with `--create`.

**Fix.** Only `--create` pins the room. The file's create event is still compared with the certificate's afterwards.

**Test.** `refusals::a_file_of_notarised_keys_does_not_stand_in_for_the_create_event`.

**Cost.** None.
