# After a lost disk or a move, the stream repeated whole rooms without `limited`

**How it showed.** Rooms that were marked only after the first answer to an old token came with all their events, and `limited:
false`.

**Found by.** Three models, which tested the client API, the operator's tools, and a record of all clients under faults.

**Cause.** That a client had followed a lost stream was forgotten with the first good token.

**Fix.** The token remembers it, with the ending `_l`. Each room that comes anew to its holder says `limited`.

**Test.** `tools/known-issues`: `stream-after-a-move-repeats-nothing`. `crates/cli/tests/serve/clients/troubled_rooms.rs` has one
that does not depend on time.

**Cost.** Such a client also gets `limited` with the rooms that it joins later.
