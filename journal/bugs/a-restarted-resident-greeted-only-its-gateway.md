# A restarted resident stayed behind every Synapse but its gateway

**How it showed.** While a resident was down, a Synapse that it had not joined through banned a user, and backed off. 80 seconds after its start the resident lacked the ban, with `caught_up: true`.

**Found by.** A tester of what clients see.

**Cause.** Synapse sends only its own events, and waits ten minutes or more after a failure, unless it hears from that server. After a start, only gateways were sent an empty transaction.

**Fix.** Once the rooms are loaded, every other follower that a room's ACL allows is sent one too: once for all rooms, 32 at a time and at most 64 a second.

**Test.** `a_restarted_server_greets_a_follower_that_is_not_its_gateway` in `serve/matrix_servers.rs`.

**Cost.** One request for each follower at each start. A server that never answers holds its place for 10 seconds, so 4,000 of them would take 21 minutes. A greeting that fails is not repeated, and that Synapse's own back-off then decides.
