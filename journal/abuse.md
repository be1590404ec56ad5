# What strangers can use up

**The problem.** A remote server could use up a room's time with costly merges, and could fill the key store, the space for
waiting events and the connections. Server names cost nothing to make, so a limit for each name is worth little.

**The decision.** Costly merges take turns under a budget. The key store drops documents that no event needs, every server in a
room keeps a small allowance of waiting events, and connections are limited by address. `cli/tests/serve/abusing.rs` has the
tests.

**Since then.** [One set of rules for admission](admission.md) has replaced most of these limits, and closed the holes that this
entry leaves open for restarts and private addresses. Costly merges now run on other threads.

## A room's time

An event of 1 KB whose parents are the newest event and a very old one makes most of the room a conflict, and a room works
on one thread.

Refusing such events when they arrive is not enough: thousands can wait behind one withheld parent, and all resolve at
its arrival. So the room itself postpones them, and the server hands out turns. After each such merge, no remote server
gets another for nine times as long as it took, and its origin for 39 times as long. A join on ancient parents gets 429
out of turn, and a pull pauses.

What counts as ancient? Our first idea was the parent's position in the log, but a fresh event on an old parent has a
new position. Charging every slow merge to its sender afterwards would use up honest servers' budgets after each heal.
The measure is the number of entries that a parent's state lacks, which is known before any work. The limit of 32,768 is
above the 27,769 events of one side of the full room's partition, so the budget never delays that heal.

Honest servers could be made to do the damage too, since they merged every lagging branch within 10 s. They now leave one on
an ancient parent for ten minutes, and do not build on a stranger's ancient merge.

One server on a busy machine, in a development build, with a room of 200,000 members. For a minute, ten joins a second
came by `make_join` and `send_join`, and ten members sent 200 ancient merges. It was one run of a throwaway test.

| | Join: median | p90 | p99 | Merges still waiting |
|---|---|---|---|---|
| No attack | 6 ms | 13 ms | 18 ms | |
| Attack, no budget | 1,904 ms | 2,622 ms | 3,232 ms | 0 |
| Attack, with the budget | 8 ms | 108 ms | 891 ms | 190 |

**The p99 is still the length of one merge.** A merge cannot be interrupted, and running it on another thread would take
a second copy of the room. Merges just under the limit are under no budget at all. And an attacker who sends different
merges to many residents, and an ordinary event on top of each, gets honest servers to build on what others have had
no turn for. Those then lag until it stops. That was reasoned, and not tried.

## The key store

Each request from a new server left a document, and 2,048 of the largest filled the store for good. Marking a key
whenever an event uses it would have touched every way in. Instead, when the store is three quarters full, the rooms are
asked about the largest and newest documents. Those with an event stop counting against the limit, and the rest go.

## Room for waiting events

Sixteen fake servers could take all of it, and then nobody's event could wait. Evicting was not an option, since those
events were acknowledged. A share that shrinks as the pool fills only raises the number of fake servers needed. So a
server that the room has heard of may always leave 128 KiB. Fake members get the same, but each has to pay with an event
that is stored for ever anyway, and they take nothing from others.

After a restart, the events that wait in a room no longer count against their senders. So each restart gives them a new allowance.

## Connections

One public address, or IPv6 /64, may hold 128. Private addresses have no limit, since they are proxies or labs. A QUIC
connection counts only after its handshake, or forged packets could use up another's share. Only the counting has a
test: the tests have no public address to call from.
