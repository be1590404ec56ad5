# A hostile server that draws its moves from a seed

**The problem.** Several careful readings of the code had missed that one server could split a room with keys, stop it with one
rejected event, or undo its own ban with a fork. Scripts for those attacks show only that those attacks are closed.

**The decision.** The lab has [an attacker](../docs/contributors/simulation.md#the-hostile-server) that knows no
attacks. It draws its keys, parents, content, timestamps and path of delivery one by one, and the checker knows only the
promises of [SECURITY.md](../SECURITY.md).

## How it is built, and why

- **It runs none of our server.** The older liar wraps a real server, so it can hold and serve only what a real server admits. The
  attacker keeps a map of events, and resolves nothing. So it can serve junk, and a large room costs it no more than a small one.
  The price is that it cannot tell a consistent lie about a state, so the liar stays. We did not build the wrapped variant.
- **It copies what it does not understand.** Its answer to `heads` is an honest server's, with a few fields replaced. Its welcome is
  an honest one, passed on and spoilt. The sync and the join were both rewritten while it existed, and it kept working.
- **Leaks are found by marked words.** Users say `canary-000017`, and the attacker searches every byte that it receives, in answers,
  refusals and requests. That needs no knowledge of formats, and covers endpoints that did not exist when it was written. It would
  miss compressed content.
- **Each seed leaves out half of each list of choices**, as the faults of the simulation do.

## What it found

All runs are `roomstate-lab simulate --hostile`, in a dev build. "Before" is the lab's code put on top of `2906204`,
which has none of the fixes.

| | Seeds | Failed | Why |
|---|---|---|---|
| Before | 1 to 200 | 130 | 58 did not converge, 57 broke a ban, 56 a join, 54 refused users' events, 46 kept a stranger's junk, 33 were not ready after a restart |
| With [admission](admission.md) and [restrictions](present-state.md), but before room notaries and the new join | 1 to 112 | 40 | splits by keys; joins that waited up to 26 s for a silent attacker's key; three faults of the join, below |
| At `7a432d2` | 1 to 600 | 3 | one mistake of the checker, and one leak twice |
| Just before `d3acba6`, with the stronger floods | 1 to 448 | 0 | The leak was still there, and these seeds missed it |

Before the fixes, seed 11 split the room into two groups with keys that it showed and withdrew. In seed 4, a banned server sent
backdated chains, and read messages from after its ban 39 s later. Seeds 2 and 73 had a banned server's join taken. A stranger's
rejected events were kept in 46 seeds, but in none of the 200 did a room that had *only* strangers fail to become ready.

These were new:

- With one hostile and one honest contact, a newcomer took the hostile template from before a ban that was 35 s old. A
  404 or a 403 that the hostile template caused ended the whole join. None of the three came back after the join was
  rewritten.
- **A private room leaked through a fix** (seed 432 at `7a432d2`). A newcomer offers its own events to a resident that
  has no user in the room, since such a server cannot pull them. A hostile member named a stranger among its contacts,
  an honest resident passed that name on, and the newcomer then pushed its user's messages to it. The endpoint was newer
  than the attacker, which saw only a marked word in a request.
- The checker's mistake was to call it a leak when a newcomer shows its own join to a contact that its operator had named.

## Bad signatures under many keys

Two of 10,000 seeds at `225d420`, 7971287 and 7971800, were killed at the limit of 120 CPU-seconds, where a seed usually takes about one. Our first guess was
an endless loop. But the simulated clock still moved, and a profile showed almost nothing but single Ed25519 checks.

In both, one of the attacker's names showed a new key for each request, under one ID, and had signed a flood of 1,500 events with a key that no notary had got. Its other names
listed that flood in their logs, without hints. Every pull from them tried each signature under every known key, and then sought another key, which the attacker gladly showed.
Each key was tried four times: for the batch, again to name the error, and both once more after the search. The leader was charged for one check. So this was a hole in promise 5, although
the checker does not measure processor time.

Now such events skip the batch, the second pass tries only the new keys, and the leader pays for every candidate. Both seeds then passed, in 22 and 90 CPU-seconds of a dev build,
which without the fix was killed on both. `admitting::a_member_pays_for_each_key_…` fails without the charge.

We did not give up on a signer after its first bad signature. That would be cheaper, but a valid event without a hint could then be dropped for ever because of its neighbour.

**What is left.** Only a pull's leader pays for each candidate. Pushed events, backfill and a pull's helpers do not, and the charge comes after the work. A notary holds at most 32 documents for one server.

## With the fixes taken out

`tools/planted-bugs/run --only-simulated`:

| Planted bug | Seeds | Seeds that fail |
|---|---|---|
| Each server believes its own sources about keys, not the room's notaries | 1 to 60 | 19, of which 11 do not converge |
| A room takes any signed event from anybody | 1 to 60 | 2 keep a stranger's junk (43 and 52). That is a thin margin |
| The heaviest branch is the present, whatever that drops | 1 to 100 | 9 break a ban (5, 8, 28, 35, 55, 61, 68, 80 and 95) |

At `e97e965`, after the door was rewritten, seeds 1 to 100 caught all three again. The checker found 21 failures to converge, 11 cases of a stranger's junk and 7 broken bans.

## What went wrong

- The first attacker missed the heaviest fork in 40 seeds. A fork must be over a thousand valid events long, and be
  delivered by a server that is still in the room. Its floods were mostly junk, which admission drops, and it had used
  up its events before the ban. Now most floods are valid messages, it may flood again after the ban, and a name that is
  shut out asks another to deliver.
- Even so, only 1 seed in 100 found that fork. Now the attacker often retaliates when it is thrown out. The first
  version of that found it in none of 100 seeds, the second in 3 of 60, and the third in 9 of 100.
- Its first run hung. A lock was held for the rest of a `let` statement that took it again, and a process that waits uses none of the
  processor time by which a seed is limited.

## What it does not show

No time passes in the simulation while a server computes, and requests have no address there. So it does not show that
memory, disk and processor time are limited to a rate. It gossips only on real processes, where seeds 1 to 6 passed, and
no check there demands that a gossip link was opened. It asks for feeds, but feeds no member, and it sends no
third-party invites.
