# A mirror forgot its doubt when the server that refused it went down

**How it showed.** A server had imported a room, lacked a ban, and said `caught_up: false` because the room's server refused it. That server went down, and within 15 seconds the mirror said `caught_up: true`.

**Found by.** A tester of [the fix for imported rooms](an-imported-room-asked-nobody.md).

**Cause.** Every sync removed the server's earlier refusal, and one without an answer put nothing back.

**Fix.** At a mirror, a sync that shows nothing changes no doubt.

**Test.** `crates/cli/tests/serve/converging.rs`: `a_mirror_stays_in_doubt_when_the_server_that_refused_it_goes_down`.

**Cost.** If the refusing server is gone for good, the mirror stays in doubt until another source gives it the events that the refusal named, or the operator runs `accept-loss`.
Refusals are not saved, so after the mirror's own restart [the known issue](an-imported-room-asked-nobody.md#still-open) applies again.
