# Letting slow servers in without slowing the join

**The problem.** Our timeouts were shorter than Synapse's, and a retry had the same limit. A server whose `make_join` took 10 s, whose
keys took 6 or whose `.well-known` took 4 could never be reached. And one failed connection erased a delegation, so that a restart of
the other server cut us off from it while its web server was down. Stand-in servers showed each, and Synapse passed against the same ones.

| Option | Why not, or why |
|---|---|
| Longer timeouts | Not built. A request that is lost in a partition would then cost 20 s of a join's 30, where it costs 8 |
| A longer timeout for the retry | Not built. The slow server does its work twice, and the join still takes 8 s more than it needs |
| Keep waiting for the first request, and send the retry beside it | Chosen, as `Request::send_patiently`. No retry leaves later than before, and a slow answer is taken when it comes |

Whoever needs a key still waits only 5 s, or each dead server in a history would cost twice as much. The fetch goes on for 10, and
serves the next request. So the first request of such a server gets 401, and its retry passes.

**`.well-known`** is the same race. After 3 s of silence the next steps begin beside it, and whichever connects first wins. So a silent
port 443 costs 3 s, as before, and a slow one is heard.

The spec would let us keep a delegation for its whole lifetime, and an error for an hour. We ask again after every failed connection
instead, because a server that has moved or come up is then found at once, and fall back on the old delegation if the web server does not
answer. Errors are kept only as part of a route that works.

**Invites of version 12** must have the create event. The spec wants every event there whole and signed, but Synapse 1.167 sends them
stripped, so only its presence is checked.
