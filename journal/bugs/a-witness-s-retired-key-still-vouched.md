# A witness's retired key still vouched for joins and feeds

**How it showed.** A witness had replaced its key, and a server had seen the old one retired. Statements under the old key still counted there. Taking it out of the keys file, as the guide
advised after a theft, changed nothing.

**Found by.** A tester of the operator's tools.

**Cause.** Statements were checked under all keys that a server knows. It keeps every key that was ever pinned, since events need them.

**Fix.** A witness's key counts as a notary's does: the operator or a key document must speak for it now, and no document may have retired it. That holds for replies, for statements that
come with a welcome, and for feeds. A key that only an import or an earlier keys file has brought is fetched first.

**Test.** `crates/cli/tests/serve/maintaining.rs`: `a_witness_s_retired_key_vouches_for_no_join`. `crates/federation/tests/wire.rs`: `a_witness_s_key_that_is_no_longer_pinned_counts_only_once_a_document_lists_it`.

**Cost.** What a witness signed just before it changed its key has to be signed again. A witness whose key is no longer pinned counts only once it or a notary has given its document.
A server sees a retirement only when it fetches the new key. Fraud proofs still count under any key, and `roomstate verify` believes its `--keys`.
