# A new Synapse's first message got 200 and was dropped

**How it showed.** A Synapse had joined while we were down, and its history took over three seconds to fetch. Its
transaction got 503 once. The retry got 200 with `your server is not in this room`, and the message never came again.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A join that was held but still waited counted as known, and the refusal of a stranger is final.

**Fix.** If a stranger's events cite auth events that have not resolved here, their IDs are [saved and fetched
later](a-gap-in-one-room-stopped-all-rooms.md). That task also asks for the join again, if the first try has failed.
Asking for retries without end would have held up that server's other rooms.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`:
`a_message_that_comes_before_its_server_s_join_has_resolved_is_fetched_afterwards`.

**Cost.** Any server can make a room keep up to 256 IDs for a day, and ask it for them. With 256 such servers, further
ones get 429.
