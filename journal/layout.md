# Cutting the server into crates

**The problem.** `server` was one crate in which almost every module could reach every other, through an object `Server` that all
of them extended. Nobody could read or change one part alone, and nothing stopped the next shortcut.

**The decision.** Each part is a struct that holds only the parts it needs. The compiler then keeps the layers apart, because they are
crates: `protocol`, `node`, `matrix`, `api` and `server`. What the compiler allows, [a test](../crates/testkit/tests/layout/main.rs) forbids.

## Before and after

Before is commit 2906204. Lines are those of `wc -l` on each crate's `src`, with the tests in there.

| | Before | After |
|---|---|---|
| Methods of `Server` | 125, in 28 files | 27, in one |
| Files that name `Server` | 72 | 28, all in the crate `server` |
| Methods of `LiveRoom` | 106, in 17 files | 17, in one |
| Cycles among a crate's top-level modules | 10, in 9 crates | 0 |
| Modules in the largest of those | 17 | |
| Cycles among the files of one top-level module | 11 | 13 |
| Lines of `server` | 18,700 | 5,000 |
| Of `node`, `matrix` and `api` | | 20,100, 3,100 and 300 |
| Of `protocol` | | 11,100 |
| Of `federation` | 3,800 | 4,500 |
| Of all these | 22,500 | 44,100 |

**The aim was 19,000 lines, and there are more than twice as many.** About 5,800 of the new lines are members and their feed, and about 2,400 are tests
beside the code. The rest came with room notaries, budgets, restrictions, known losses and transaction IDs, and with the state machines
themselves: each has inputs, actions and a driver where an `async` function had none. We did not measure how that rest divides.
The cut itself added about 300 lines, mostly the documentation of what became public.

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

## What is left

- The files inside `rooms/`, `sync/` and `member/` still use each other in circles, as do those of some smaller modules. The test looks at top-level modules only.
- `rooms::Context` is shared by every part. It holds no part, but it does hold all settings.
- Stages 2 and 3 of the join, disputes and all of `matrix` are `async` code with timers, and not state machines.
  The durations of connections are constants in `federation`, and the sender of transactions has a gentler back-off of its own.
- Room IDs and server names are types where they are stored, and mostly `&str` in arguments. A position is still a `usize`.
- `JobError::Response` still carries a ready Matrix error, for the refusals that have fields or codes of their own.
- `api` has the command's client and the status. The other types are beside their handlers, and the lab has a second client, which can run on a simulated network.
