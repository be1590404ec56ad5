# `state_ids` gave an assumed state with 200 and no label

**How it showed.** It gave a plain list where `entries` gave 409.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** The route never asked.

**Fix.** It shares that refusal. `search`, and a membership that goes `via` another server, say `assumed`.

**Test.** `tools/known-issues`: `assumed-state-ids-are-labelled`.

**Cost.** A program that reads an assumed state's IDs has to add `assumed=true`.
