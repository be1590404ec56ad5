# Anybody could pad the key document that a server staples to all its requests

**How it showed.** A server that was handed its own notarised document with a hundred more signatures sent all of it in a header. Synapse and nginx refuse
requests with headers that long.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A document loses its `unsigned`, but no signature covers the other signatures either.

**Fix.** The staple keeps only the signatures that hold under the server's own keys and its notaries'.

**Test.** `nobody_can_pad_the_document_that_a_server_staples` in `crates/federation/tests/wire.rs`.

**Cost.** None.
