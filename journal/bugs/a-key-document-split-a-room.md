# A stranger split a room with a key document that only its first reader could parse

**How it showed.** One resident built on a join under that document, and no other could ever check it. The stranger had also replaced the
notary's copy by one that was too large once signed, so approving the key did not help.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The document was parsed through `serde_json::Value`, and kept in canonical form, in which [a reserved
key](one-json-key-stopped-timelines.md) came first. A notary handed out documents that its signature had taken over the limit.

**Fix.** Every document, a countersigned one too, is made by one function from its canonical text, without `unsigned`. Readers leave 1 KiB
for notaries' signatures beyond what is fetched from a server. A document that would outgrow that is not signed, and an approved key is then
vouched for.

**Test.** `odd_inputs::a_key_document_that_one_resident_takes_is_taken_by_the_next`, and `a_notary_signs_only_what_others_can_read` in
`protocol`.

**Cost.** Key documents of up to 17 KiB are read.
