# Cutting the server into crates

**The problem.** `server` was one crate in which almost every module could reach every other, through an object `Server` that all
of them extended. Nobody could read or change one part alone, and nothing stopped the next shortcut.

**The decision.** Each part is a struct that holds only the parts it needs. The compiler then keeps the layers apart, because they are
crates: `protocol`, `node`, `matrix`, `api` and `server`. What the compiler allows, [a test](../crates/testkit/tests/layout/main.rs) forbids.

## Before and after

Before is commit 2906204, and after is `9e7b927`. Lines are those of `wc -l` on each crate's `src`, with the tests in there.

| | Before | After |
|---|---|---|
| Methods of `Server` | 125, in 28 files | 25, in one |
| Files that name `Server` | 72 | 29, all in the crate `server` |
| Methods of `LiveRoom` | 106, in 17 files | 21, in two |
| Cycles among a crate's top-level modules | 10, in 9 crates | 0 |
| Modules in the largest of those | 17 | |
| Cycles among the files of one top-level module | 11 | 0 |

## The size

**The aim was about 19,000 lines, and there are 52,500.** We counted both commits in the same way: the `src` of `server` and `federation` before, and of those two,
`node`, `protocol`, `matrix` and `api` now. A test is a `tests.rs`, a model, or what follows `#[cfg(test)] mod`. Files count as members' or keys' by their names.

| Lines | Code | Comments | Blank | Tests | All |
|---|---|---|---|---|---|
| Before | 17,604 | 2,346 | 2,009 | 555 | 22,514 |
| Now | 37,293 | 5,954 | 4,366 | 4,905 | 52,518 |
| … members, their feed and timelines | 5,546 | 771 | 582 | 599 | 7,498 |
| … room notaries and keys | 2,072 | 325 | 266 | 284 | 2,947 |
| … all the rest | 29,675 | 4,858 | 3,518 | 4,022 | 42,073 |

Without members there are 45,000 lines, and without their tests too 40,700. Even without the two new features, tests and comments, the code is 1.7 times what it was. The rest also holds admission, budgets, restrictions, merges beside the room,
known losses, transaction IDs and more of the Matrix API. And each state machine has inputs, actions and a driver where an `async` function had none: moving
stage 2, the spreading of a join and the budget of disputes into `protocol` added about 300 lines without their tests. **A pure core and a smaller server pull in opposite directions.**

We looked for lines to remove in three ways, and found almost none.

- **Duplicates.** A search for runs of six equal lines in those crates finds API annotations, lists of constants and imports, and two pairs of six lines that only look alike.
- **Dead code.** One public function in those crates, `room` and `store` had no caller outside tests. It is gone, as are four dependencies that nothing used. Every timer is in use.
- **Mechanisms that may move no figure.** The cached choice that lived longer when it had taken longer is gone [at no cost that we could measure](present-state.md). So are
  the pause that let jobs gather ([which came back](checkpoints.md#joins-a-second)), the wait for calm before a dispute, the second client for `make_join`, and [the lists of met peers, of a copy's audience and of events held elsewhere](replicas-and-readiness.md).
  Those went with the code around them, so we have no figure for each alone. Sharing out forward extremities among templates stays, since joins after an overrun cost half as much again without it.
  The second clock for lagging branches stays too, as the deadline by which a ban is merged within 30 seconds. So do
  [the pauses in a series of merges](full-size.md#do-the-pauses-in-a-series-still-help), which halve the large merges of a large burst.

Getting near the aim would take removing features, or the state machines.

## How the last cycle went

`Server` was what closed the cycle. It had three uses below the top, and each needed another cure.

- **A bag of parts.** Most code wanted three or four of them. Those are now fields of `Matrix`, `Resident`, `Residency` and `KeyExchange`,
  which are also the state of their own routes.
- **"Why is this room not here?"** That asks the replicas and the members, so it could not go into `Rooms`, which lies below both.
  It is the small part `Directory`.
- **Calls upward.** A join may need Matrix's plain join, and `Matrix` needs to know of joins. Storing each in the other would keep both
  alive for ever, and with them the lock on the data folder, which the simulation needs back at each restart. So the join is handed its
  `PlainJoins` with each call, and `sync` holds its `Host` weakly.

We did not make a `Node` with all the parts in it for `join` and `matrix` to share. It would have been `Server` again under another name.

## What we had wrong

- We took the core crates to be free of cycles. Nine of the ten were outside `server`. Most came from one type in the wrong file, such as
  `RoomError` beside `Room`. `Room` also had methods in nine top-level modules, which are now its children.
- A search for `crate::x` does not find cycles, because most names come through the re-exports of `lib.rs`. The test follows imports
  and re-exports to where an item is defined. It does not look into the arguments of macros.
- Crates change the targets of log lines, so `roomstate_server=debug` would have gone quiet. It now stands for all three crates.

## Cycles inside modules

The test at first looked only at top-level modules, and 13 cycles hid below them. It now compares siblings at every depth. A module counts together with its children, so a `mod.rs` and
the files below it may use each other. Most cycles came from a type that lay beside its first user, and moving it to a file of its own ended them.
Seven were a type with a part that adds methods to it or drives it, and that part became its child. The code for admission, called the door, is one: it changes a `LiveRoom`, which holds the door's memory. We preferred that to
splitting the door into data below and functions above, which would have made all its fields public to `rooms`.

## Types

`Position` has no arithmetic but adding a count and subtracting another position. Introducing it found no bug, but showed that counts of events and ends of the log were the same `usize` in many places.
It must be `#[inline]`: without that, an incremental build of `roomstate-lab scale`, at 200 residents, spent 12% of its time calling it.

`RoomId` and `ServerName` own their text. What is borrowed from a PDU stays `&str`, as do the look-ups that take such a name, since converting would allocate for every event. ruma's borrowed
types avoid that with `unsafe`, which this workspace forbids.

## What is left

- `rooms::Context` is shared by every part. It holds no part, but it does hold all settings.
- The order of a join's stages, the rounds of a dispute, the end of a backlog and all of `matrix` are `async` code around pure decisions, with their pauses from `Timers`.
  The durations of connections are constants in `federation`, and what a request is taken to cost is a constant beside its handler.
- A member's own timeline counts in `u64`, and a cursor into another server's log in `usize`.
- `JobError::Response` carries a ready Matrix error for the jobs that handlers write, for a key that cannot be had, for a member's errors, and for a join
  through a server that speaks only Matrix. `RoomHandle::run_for` returns a Matrix error too.
- A few loops in `node` wake by a timer: a join's status while stage 3 runs, and the sync of its state file. The room's worker has four durations of its own.
- A witness's `RecentParents` and the choice's `Arrivals` both note when events came. We kept both: the one has the times of day that are signed, and the other
  monotonic times that are moved forward while a room catches up. Sharing a list would save about ten lines, and could get a moved time signed.
- `api` has the command's client and the status. The other types are beside their handlers. The lab has its own client, which can run on a simulated network, and the sandbox a blocking one that the benchmarks share.
