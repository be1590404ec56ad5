# One deeply nested event made `verify` refuse honest answers, and stopped `follow`

**How it showed.** With content that was nested 126 deep, `verify` said `the answer is not a JSON object`, and `follow` asked again for
ever.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Both read answers into `serde_json::Value`, whose 128 levels include the answer around the event.

**Fix.** Both keep events [as text](one-json-key-stopped-timelines.md), and `verify` compares canonical JSON.

**Test.** `odd_inputs::no_content_stops_a_timeline_or_a_command`.

**Cost.** None.
