# Any server's key document could plant keys for other servers in a keys file

**How it showed.** A stranger added a field `server_keys` to its own document. With a notary's documents as `--keys`, one a line,
power levels that it had forged for an honest admin verified.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Any object with `server_keys` was taken for a notary's answer, even if it had a `server_name`.

**Fix.** An object with a `server_name` is a document, and gives that server's keys alone.

**Test.** `readers::a_key_document_gives_the_keys_of_its_own_server_alone`, in the `event` crate.

**Cost.** None.
