# An imported room without a user of ours said `caught_up: true` for ever

**How it showed.** A server imported another's export. That one was up and had a later ban. The importer gave the file's state as the present, with `caught_up: true`.

**Found by.** A tester of the operator's tools.

**Cause.** A mirror is in doubt once a server of the room refuses it. But a server without a user tried none of the room's servers, so it was never refused.

**Fix.** A mirror with which nobody shares the room tries the joined servers, one in each round. It begins once it has caught up, so no start waits for them.

**Test.** `crates/cli/tests/serve/converging.rs`: `a_mirror_that_has_a_room_from_an_export_finds_out_that_it_cannot_follow`.

**Cost.** The servers of an imported room are contacted, and so learn that this one holds it. Such a mirror says `caught_up: false` even if it lacks nothing, until it has a user or the operator dismisses the doubt.

## Still open

The doubt takes a refusal that has lasted 5 seconds, from a server that runs roomstate. Until then, after each start, and for good if no such server answers, the file's state passes for the present.
A mirror cannot tell silent servers from those of a room that has ended, of which the file is all. Doubting every imported room would stop its mirrors from ever witnessing.
The scenario is `imported-room-with-a-silent-server-is-in-doubt` in [`operating.py`](../../tools/known-issues/operating.py).
