# A quiet room has no feed

**Problem.** A member of 150 idle rooms went read-only in 21, and one of 400 in 258. Each room had a stream, a heartbeat every 300 ms and a question to each
witness every 2.5 s. That used up its budget at the feeder, and then the feeder's 256 requests for one address. No such room could be unloaded.

**Options.** Only the third was built.

1. **One stream to each feeder, which asks each witness once for all rooms.** The witness must then sign a set of rooms for several members, none of which may learn
   the others' rooms. That takes a Merkle proof for each room whenever the set changes, or a list for each member at both servers.
2. **Longer idle rounds.** It changes what `stale` means, and still costs a stream for each room.
3. **No feed at all.** Only witnesses make a state fresh, so the member asks them itself. The response stays open and names each room that changes.

A plain long poll would have been simpler than an answer followed by a stream. But a confirmation counts from when its question left, so holding it for
2.5 s would have made rooms up to 5 s old, which is stale.

Members of few rooms keep their feeds unless the feeder unloads rooms, and no feeder asks that of a large room. Otherwise the 4,000 members of one quiet room would each ask
the same witnesses, which feeders exist to prevent. A silent witness opens only 16 feeds at a time, since those need witnesses too.

**Results.** [One run](../docs/results/performance.md#many-rooms) at `5551bac`: a member of 5,000 rooms is fresh and sends in all, at 0.1% of a core. Its witness takes 1.8%, where it
took 0.8% without the member. Servers of `3609784` with 70 rooms were upgraded one by one under load, member first and witness first. All 1,122 acknowledged messages arrived, and three sends were refused.

**What went wrong.**

- Rooms still stayed loaded for a minute after each join, because the contact went on keeping its witnesses' statements for further newcomers.
- The start and the memory missed their targets. A heap profile of 4,500 joined rooms had 26 MiB in the joins' tasks and 14 MiB in copies of their records, of 124 MiB.
  A seventh of the start read every record a second time, and another seventh parsed events only to drop them. Those were removed after the run, which has not been repeated.
  Started alone on that run's folders, a development build then had 198 MiB (the resident) and 233 MiB (the member), without the program's 54 MiB of pages.

**A second trimming** (`cb855b6`). Each probe of `/ready` or `/metrics` parsed the key documents of every idle room, which kept 34 MiB. A member's joins had 100 MiB in tasks, which had room
for several copies of their records. A start also parsed each join's certificate. The changes were not timed one by one. Three alternating runs on a quiet machine, one core each:

| Just after a start | Before | After |
|---|---|---|
| A resident of 10,000 joined rooms | 256 to 257 MiB | 226 MiB |
| A member of 5,000 | 286 MiB | 210 to 211 MiB |
| … ready | 1.58, 1.61, 1.99 s | 1.34, 1.30, 1.69 s |

The resident took 11.5 to 12 s with both programs, since the member was still down and a start waits for a silent server. In `bench rooms`, at a load of 60 or more, it took 3.8 s,
and had 293 MiB once 200 rooms had been loaded. Both still miss their targets.
