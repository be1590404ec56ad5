# Idle rooms are unloaded, and compared in one exchange

**Problem.** Every room stayed in memory, with 21 tasks and up to four file descriptors. 6,000 tiny rooms took 2.3 GiB and 10 to 14 s to start.
At 6,658 the server ran out of descriptors, exited, and never started again. Each room compared with its partners by itself, so rounds were
stretched with the number of rooms, and a message after a restart took up to 22 s.

**Decision.** A room's handle stays, and only its memory, files and tasks go. One request to each remote server covers all unloaded rooms.

All figures below are from a development build, with data in memory, on 32 cores at a load of 90 to 140.

## The cheap things

300 rooms, created on one server and joined by another (one run each, at `3609784` in a release build and at `640fd36`):

| Growth of memory | Before | After | Changes that apply |
|---|---|---|---|
| The creator | 148 MiB | 125 MiB | SQLite's cache no longer takes 20 pages at once |
| The joiner | 311 MiB | 139 MiB | That, and a join's stages are freed when they end, and no join listens to all rooms |

SQLite's own switch for that preallocation needs unsafe code or a compiler flag, which a crate that depends on ours would not inherit. So the
cache is emptied and sized after the first read. Its 48 KB of lookaside memory stay, which matters little once few rooms are open.

## Unloading

Three designs were weighed, and only the third was built.

1. **Drop the whole handle.** Least memory, but a request can hold the old handle while a new one opens the same file.
2. **Keep the tasks, and close only the file.** No task changes, but every task begins by running a job, so a start would load every room.
3. **Keep the handle.** Its one worker loads and closes the file, so no room is open twice, and a job during a closing simply runs after it.

What is left is to know that a room has nothing to do. "No job for ten seconds" is wrong, since retries pause for minutes. So the default is the
safe one: every task and every handle that is given out holds the room. A task lets go only inside `idle`, and takes hold again in its waker,
before it is polled. The worker unloads only if no hold has been taken since it looked. A task that somebody forgets costs memory, and no event.

A start trusts a note of each idle room for as long as the room's file has the same size, time and count of commits. Deleting the note before each
write would have cost an fsync at every load. An unloaded room takes 6 KB, and a loaded one 370 KB.

Servers with at most 64 rooms unload nothing. A loaded room has a gossip mesh and compares every 1.5 s, and they can afford that.

## The exchange

A digest of all shared rooms, or a tree of them, does not work: two servers' sets of idle rooms differ, and so do their rejected events.
A feed of changes would have had to decide who may read each changed room. So the asker names the rooms, each with a hash of the last answer
that it was up to date with, and the question is "would you still say that?". A yes then means just what an ordinary comparison would have meant.
The other side remembers the list, and a digest of the list in each request replaces sessions and serial numbers.

## Results

| | Before | After |
|---|---|---|
| 10,000 rooms, killed straight after making them: ready | did not start | 1.5 s and 1.3 s |
| Memory a minute later, with 46 MiB of the program's pages | | 310 MiB, then 188 MiB (see below) |
| Descriptors, and share of a core | | 17, and 0.1% |
| The slowest of 60 messages, just after a restart, among 1,000 shared rooms | 22 s | 0.4 s and 0.8 s, looking every 0.3 s |

Two residents that share 4,501 rooms, one run. 10,000 was given up, since joining slowed from 21 to 8 rooms a second.

| | The creator | The joiner |
|---|---|---|
| Ready after a start | 0.7 s | **2.7 s** |
| Memory when idle, with the program's pages | 151 MiB | **229 MiB** |
| Share of a core when idle | 0.43% | 0.40% |

Both together sent 0.3 KB/s. Of 100 messages in idle rooms just after both starts, the median took 59 ms and the slowest 87 ms.
The joiner will miss the targets at 10,000: each finished join is still read at a start, and keeps its record and a task.

## What went wrong

- **Each new join copied the record of every other**, to count the unfinished ones. That was about half of the joiner's profile at 4,000 rooms.
- **Two residents loaded a room for each other in turn**, for ever, in three tests of four. Answering `heads` from the note had been foreseen.
  But each load also dials the partners for gossip, and that request loaded the room. An idle room now says that it has no mesh.
- **The first run took 310 MiB**, although 10,000 unloaded rooms take 63. glibc keeps the memory of a peak, and 440 rooms had been loaded at the kill.
  Two tasks held each room for 2 to 6 s by pauses that were only meant to spare busy rooms. Shorter pauses, earlier unloading in a crowd and
  paced loading gave 188 MiB together. They were not measured one by one.
- **A room's keys are in its file**, and about twenty callers read them before any job. The first patch loaded the room in the intake alone.
  A send would still have needed the notary again. The note now has the key documents, which are read at their first use.

## Where the memory went

A resident had over 1 GB after 10,000 joins of its own and 5,000 of a member, which looked like a leak. A heap profile of 400 rooms showed two causes:
what an unloaded room kept, and the peak of loaded rooms, which glibc never gives back. A member that joins 200 rooms a second keeps a thousand loaded at each resident.

| Removed | Bytes a room |
|---|---|
| **Loaded:** `PRAGMA quick_check` also opens and checks SQLite's temporary database. `main.quick_check` does not | 180,000 |
| **Unloaded:** the emptied lanes of its queue, and its committer's line | 7,000 |
| A copy of all timers in its sync | 3,800 |
| The task of a join's first stage, which went on as the task of the finished join | 4,600 |
| Space for eleven contacts | 2,000 |
| Spare capacity in key documents and in the join's record | 3,000 |

Four things took time for every room: each join counted all joins, each new key document added up the spare ones of all rooms, each new room woke every member's join,
and Matrix's `GET /event` loaded rooms in the order of their IDs until it met the right one. It now asks the loaded rooms first.

Three alternating runs on an idle machine, on copies of two folders that share 10,000 rooms. The figures are the joiner's, with one core until it makes further joins on four threads:

| | `de0c3db4` | `074478dc` |
|---|---|---|
| Ready after a kill | 1.17, 1.71, 1.66 s | 1.26, 1.15, 1.33 s |
| Memory then | 213 MiB | 212 MiB |
| … idle, after a message in each of 100 rooms | 270 to 271 MiB | 259 MiB |
| … idle, after 1,000 further joins | 473, 484, 474 MiB | 359, 392, 392 MiB |
| Share of a core when idle | 0.40, 0.50, 0.55% | 0.45, 0.45, 0.40% |
| Processor time of a join | 49, 47, 52 ms | 71, 45, 47 ms |

Only the memory has clearly changed. The host was short of processors during the run with 71 ms, and in the last run the rooms took about 12 s longer to be unloaded.
`29f0edf9` also keeps a room's notary keys once, and boxes its hearings. One run of a development build, whose program is smaller too, had 243 MiB after the messages.
The starts of 3.6 and 3.8 s that were reported earlier came from a busy machine.

- **Wrong guess:** that the first checkpoint undid the sizing of SQLite's cache. Sizing it afterwards changed nothing.
- **Not tried:** `malloc_trim`, which would give a peak back but needs unsafe code.
- **Left alone:** the 10 seconds that a start waits for a server that is down. That server may be restarting too, and have [a ban that our disk has lost](bugs/an-old-folder-lifted-a-ban.md).

## Not done

A room with a server that speaks only Matrix stays loaded, since each follower has a task and has to be asked room by room.
A member's quiet rooms [have no stream](quiet-rooms.md), and each busy one has its own.
