# A budget that no handler can forget

**The problem.** Each remote server has [a budget of processor time](admission.md). But each handler had to ask for its work to be charged, and about twenty did not, among them those for whole states, histories and pulls. And the work before any
handler, which is TLS, parsing and the request's signature, was charged to nobody. One address took 14 CPU-seconds in 8 s with requests that were nearly all refused.

**The decision.** A task that answers a federation request knows its caller, and `RoomHandle::run` charges that caller by itself. The listener
measures the time for which it polls each connection, and pauses the connections of an address that has used too much.
[The guide](../docs/protocol/admission.md#budgets) has the rates.

## Why a task-local, and not an argument

Passing the sender to each of those twenty calls is plainer, and is how the hole came about: the next handler forgets. With the caller in a task-local, forgetting
means being charged. A task that a handler spawns has no caller, so work that must outlive its request still names its payer. A streamed answer is polled outside
its handler, so the middleware carries the caller into the stream.

## Why transfers have a second budget

The first budget allows 12 s at once, and proving the history of the largest room can take longer. One budget would have slowed an honest newcomer's join to a fifth,
or kept that server's live events out afterwards. Not charging transfers, as before, left a member one core for ever. The second budget has the same rate, and a
quarter of an hour's worth at once. That figure is a judgement.

## A budget must not be a way to stop others

A reviewer who had not written the budgets turned them against honest servers in five ways. Each time the attacker delivered an event that had to wait for a turn, had another honest
server build on it, and made that turn never come. All of that server's later events, its bans included, then waited too. A *rest* below is the pause that was enforced between two costly merges.

| The event waited for | The cure |
|---|---|
| its origin's budget, which gossip ran up without any bound | Only a deliverer's budget counts. Gossip charges an origin only until it is refused |
| its deliverer's budget | A server whose forward extremities descend from the event pays in its place |
| a rest behind 1,000 other costly events of the same origin | An event that another waits for takes no rest. If those others get children too, they use up their deliverer's budget, and the row above applies |
| a rest, because its child waited for another parent first | Admission is told whenever a postponed event gets its first waiter. No test shows this one |
| room among the waiting events, which were full of costly ones that the honest server had been made to hurry by rejected children | With more than 16 postponed, an event that another server relays takes no rest. A rest holds back only an attacker who makes no children |

Handing the debt over whenever a child arrives was considered first. The attacker chooses the order of arrival, so it is done at each comparison with another server.
Handing over all that waits for the stuck event would have been cheaper than walking down from that server's extremities, but would let the attacker hang its own costly
events there at an honest server's expense.

## Why an address is paused, and not refused

A 429 before the body is read makes HTTP/1.1 close the connection, and the next request then costs a handshake, which is more than it saved. No refusal is free.
A connection that is not polled costs nothing, and TCP holds its sender back. Polling time also needs no table of what each step costs.

The price is that the time is the wall clock's, so on a busy machine an address gets less. QUIC decrypts in the library's own tasks, where we cannot measure. There a
handshake is charged a fixed millisecond, flow control bounds the rest, and an address that is paused gets no new connection.
