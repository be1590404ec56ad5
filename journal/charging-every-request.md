# A budget that no handler can forget

**The problem.** Each handler had to ask for its work to be charged, and about twenty did not, among them whole states, histories and pulls. And the work before any
handler, which is TLS, parsing and the request's signature, was nobody's. One address took 14 CPU-seconds in 8 s with requests that were nearly all refused.

**The decision.** A task that answers a federation request knows its caller, and `RoomHandle::run` charges that caller by itself. The listener
measures the time for which it polls each connection, and pauses the connections of an address that has used too much.
[docs/admission.md](../docs/admission.md#budgets) has the rates.

## Why a task-local, and not an argument

Passing the sender to each of those twenty calls is plainer, and is how the hole came about: the next handler forgets. With the caller in a task-local, forgetting
means being charged. A task that a handler spawns has no caller, so work that must outlive its request still names its payer. A streamed answer is polled outside
its handler, so the middleware carries the caller into the stream.

## Why transfers have a second budget

A minute's worth of the first is 12 s, and proving the history of the largest room can take longer. One budget would have slowed an honest newcomer's join to a fifth,
or kept that server's live events out afterwards. Not charging transfers, as before, left a member one core for ever. The second budget has the same rate, and a
quarter of an hour's worth at once. That figure is a judgement.

## Why an address is paused, and not refused

A 429 before the body is read makes HTTP/1.1 close the connection, and the next request then costs a handshake, which is more than it saved. No refusal is free.
A connection that is not polled costs nothing, and TCP holds its sender back. Polling time also needs no table of what each step costs.

The price is that the time is the wall clock's, so on a busy machine an address gets less. QUIC decrypts in the library's own tasks, where we cannot measure. There a
handshake is charged a fixed millisecond, flow control bounds the rest, and an address that is paused gets no new connection.
