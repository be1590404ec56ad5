# After an import, acknowledged events were sent to no Synapse

**How it showed.** A room was moved by export and import, or a Synapse's join came by `POST /events`. Our user's next
message was acknowledged, and that Synapse never got it.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The list of followers is not in an export, and only events that came over Matrix's API added to it.

**Fix.** An import, and an operator's event of another server, leave a note in the room's file. While it is there, each
joined server that we have not met is sent an empty transaction, and becomes a follower if the answer is not
roomstate's. Taking all for followers at once would have told every other resident so too, and kept a task for each
server that is gone.

**Test.** `crates/cli/tests/serve/matrix_servers.rs`: `a_server_whose_join_the_operator_has_brought_gets_our_events`.

**Cost.** A new table, `unmet_servers`. After an import of a room in which we have had a user, each server in it gets
one request, at most 64 a second. One that is gone is asked again, in the end every ten minutes, and until it has left
all roomstate servers are asked again after each restart. Rooms that an earlier version has imported
[get their note at the first start](a-room-imported-earlier-sent-to-no-synapse.md).
