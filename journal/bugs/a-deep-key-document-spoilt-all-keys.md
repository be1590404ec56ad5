# One deeply nested key document made `keys fetch` lose everybody's keys

**How it showed.** `keys fetch` ended with `recursion limit exceeded`, and the notary's answer was no use as a keys file either.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Both read the whole answer into `serde_json::Value`, whose limit includes the two levels around each document.

**Fix.** The answer is split as text, and each document is read alone.

**Test.** `odd_inputs::a_deep_key_document_costs_nobody_else_their_keys`.

**Cost.** None.
