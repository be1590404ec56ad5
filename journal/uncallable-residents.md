# Residents that can call out, and cannot be called

**The problem.** Among roomstate servers, gossip is only a hint, and whoever lacks an event pulls it. A server behind a proxy that forwards only `/_matrix`, as a
homeserver's does, could join and hear everything. But its first event missed gossip, every pull got the proxy's 404, and all its later events waited for that one. None of
three acknowledged messages had arrived after two minutes, and nothing warned. A firewall that begins to refuse incoming connections does the same.

**The decision.** The sender notices, since it is the one side that can ask. It already compares forward extremities with the others. If one still lacks an event after 5 seconds,
and has not called, the sender offers it all that it lacks. The rule is `protocol::sync::Pushes`.

| Option | Why not |
|---|---|
| Serve our endpoints under `/_matrix/federation/unstable/` | It mends the proxy, and not the firewall |
| Take a foreign 404 for "speaks only Matrix", and fetch by Matrix's endpoints | The same. And a proxy whose server is down gives that 404 too |
| Warn only | The messages would stay lost |
| Push only our own users' events | Their ancestors may be another server's that we alone have, and then they wait for ever |
| Push to every resident that lags | In a heal all of them lag, and each would get the same events from all its partners |

So a resident that is catching up is never pushed to, and while other servers do reach us the wait is a minute. A hostile resident can claim to lack everything. It then gets two offers
after each comparison, at its own budget's expense, and only what it may read.

At first only a server that may read the whole room was pushed to. So in a room of two servers, the ban of the other's last user never arrived, and that user's messages still got 200.
The rule is now that a server is pushed whatever it could have pulled. We no longer compare with a removed server, so it is asked for its forward extremities alone, and is told of no later event.

**Test.** The scenarios in `tools/known-issues/uncallable_residents.py`.

**What remains.** A backlog goes at 96 events for each comparison, which is 64 a second by calculation. Such a server cannot be a contact or a witness. A join through it fails, and its error names `/_roomstate`.
A removed server is asked only every 30 seconds, so its backlog is slower still.
A resident that waits for it after a lost disk goes on waiting, until its operator accepts the loss.
