# After approving a key of a server called `server_keys`, the server never started again

**How it showed.** `roomstate status` suggested the command. Every later start ended with `the entry of ed25519:a is no object of key IDs`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The reader of keys files took any object with a field `server_keys` for a notary's answer, so it could not read what the writer
wrote. One bad stored entry ended the start.

**Fix.** Only a list under `server_keys` makes a notary's answer, so keys read back under any name. A stored entry that is bad all the same
is logged and passed over.

**Test.** `odd_inputs::a_key_that_is_approved_for_any_name_outlasts_a_restart`, and
`readers::keys_are_read_back_whatever_their_servers_are_called` in `event`.

**Cost.** None.
