# The server's core: rooms, acknowledgements and overload

**The problem.** A `Room` is single-threaded and can be busy for seconds. A server holds thousands of them, four servers
share a core, and nothing may be reported that a crash could take back.

**The decision.** Everything that touches a room is a job in that room's queue, and no job's result leaves before the room's
database has committed. A room borrows a thread only while it has work.

**Since then.** Only [replicas](replicas-and-readiness.md) hold copies, [admission](admission.md) has replaced the allowances, and
soft failure [no longer chooses parents](present-state.md).

## One rule for durability

The room's worker holds a job's *result* until the room's
database has committed. Reads wait too if a write came before them in the same group, so no handler has to think
about fsync, and a duplicate cannot be acknowledged ahead of the original. The worker is a thread from Tokio's blocking
pool, borrowed while the queue has work. An idle server has 5 threads and 3.8 MiB of its own memory (19 MiB with the
program's pages), and was ready 80 ms after its start.

A thread for each room, and a fixed pool, were not built. The first costs a stack for every idle room. With the second,
as many long resolutions as there are threads stop all other rooms, which is what we must not do.

Seen with the full room: while one request rebuilt the tries at the millionth event (1.8 s), `/health` took 13 ms and
another room's state 36 ms. While a history certificate streamed (347 MB), the same room answered at its head in 22 ms.

## What one core takes in

    roomstate-lab bench serving --scale 0.3

149,634 events in 50 rooms of sizes 1, 1/2, 1/3…, to a real process pinned to one core, with no peer. Every room's
final state is checked. **The machine's 32 cores were oversubscribed by other work** (load 40 to 75 in the first run, 85
to 140 in the second), so times are pessimistic and noisy. The runs are before and after `f755b94`.

| Clients × events a request | Events a second | Acknowledged, p99 | `/health`, p99 | Peak MiB |
|---|---|---|---|---|
| 1 × 1 | 478, 310 | 9, 10 ms | 5, 5 ms | 328, 180 |
| 64 × 1 | 2,100, 1,720 | 47, 64 ms | 7, 5 ms | 392, 199 |
| 16 × 100 | 5,195, 6,095 | 687, 314 ms | 45, 50 ms | 408, 218 |
| 1,000 × 100, back 0.2 s after a 429 | 4,576, 5,118 | 31, 25 s with retries | 98, 82 ms | 572, 336 |

The target is 1,111 a second. Under overload, with 45 to 56 refusals for each acknowledgement, useful work was 0.88
and 0.84 of the peak. A refusal is decided before any signature is checked, since that is most of an event's cost.

**Wrong guess: that grouped fsyncs would matter here.** With 64 clients there were 1.0 events an fsync. On one core with
a 0.13 ms fsync, a room's worker is done before the next signature is checked. Grouping is for slow disks and for one
busy room. With every fsync delayed by 5 ms (`strace -e inject=fsync:delay_exit=5000`), joins to one room ran at 132 a
second from one client, and at 2,088 from 64 clients, 17.6 to an fsync.

**Wrong guess: that small rooms are small.** The first run took 2.2 KiB an event, eight times the full room's rate. Each
room kept its 1,024 to 2,048 latest states and 2 MiB of SQLite pages, whatever its size. Now a room keeps one state for
every 64 events (128 at least), and all files share 16 MiB of cache. The same import went from 395 to 203 MiB, at the
same CPU time (17.2 and 16.9 s). After a restart those rooms take 68 MiB, so there is more to gain.

## The full room

707 MiB of disk. 572 MiB of memory when ready and 613 at the peak of loading; 657 after an old state and a whole
history had been served. **The 5 s restart was not met on the busy machine**: 7.3 and 8.4 s to ready (7.1 s of CPU) at
load 85, and once 21 s (9.2 s of CPU; the cause of the wait was not found). SQLite's scan is 0.4 s of that. The rest is
`Room::restore` and hashing the newest state's tries, with no function above 9% in the profile.

## Copies

A copy is one signed request to the best peer, and to the next if that takes twice its usual time and 50 ms more. Duplicates are
copied too, because the first attempt may have failed after the fsync. A peer that lacks the room or the key parks the
copy, and hands it back when its sender restarts.

**A mistake, found by reading:** copies went to any peer that had been met, in whatever room, which showed private
rooms to outsiders. A peer that is not listed now gets only what it could read by asking. The price is that a server
which has met others, and lists none, cannot acknowledge events in a private room of its own until `copies` is 0.

## Events before their room or their key

They are *parked* in the server's own file, under the hash of their bytes: by ID, a forged copy could displace the real
one. The acknowledgement has to name the ID, which depends on the room version. Version 12 shows in the room ID.
Versions 10 and 11 mostly give the same ID, and otherwise only one fits the signature.

**A bug:** the first version took the first reading whose *required* signatures held. A third-party invite requires
none, so it would have been acknowledged under its version 10 ID in a version 11 room. Now the sender's signature
decides, and an event that nothing decides is refused.

Nothing saved is evicted, so remote servers get an allowance and then 429. Two weaknesses remain. Enough fake servers can use
up the shared allowance for good; strangers' events then get in only ancestors first, as pulls bring them. And the
account of events that wait inside a room is in memory, so each restart grants it anew.

## Origin notes need no recovery

The first plan had a server recover its notes from peers after a wipe. But a note says only "these events are mine", and two
notes that differ convict nobody. So the server's own note is computed from its events in the room, once it has caught up,
and is never stored. Other servers' notes are kept as positions, about 3 bytes an event in place of 32. They are fetched
after a history has been asked for, 32 a minute at most, and not gossiped: 4,000 origins' notes would be most of the
traffic, for a basis that few joins use. So a server's first history certificates carry signatures, unless notes were imported.

## Soft failure, lazily

Checking each arriving event against the current state would cost a resolution an event. It is done only when parents are
chosen, and only if there are several heads. A head that fails is remembered and left out. Good events beneath it are
found by walking back, and become parents if the current state has them and the other parents do not. Not done: an
*accepted* event on an ancient parent is still merged, at the price of one large resolution.
