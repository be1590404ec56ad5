# Keeping the promises while servers fail

**The problem.** We promise that crashes, lost disks and partitions cost time, but never a right answer or an acknowledged event.
Tests of single features cannot show that.

**The decision.** `roomstate-lab faults` injects faults into real processes from outside, records all that clients send and
receive, and checks the record against [the promises](../docs/promises.md). It was written apart from the server, from the public
interface. It found five bugs, one of which lost an acknowledged event. All runs were on one shared 32-core machine at a load of
30 to 160, so times are rough.

## Real bugs

Each was fixed in the system, and no limit of the checker was moved for it.

| Found by | What happened | The fix | Regression test |
|---|---|---|---|
| Seed 1, the very first run | **An acknowledged event was lost**, and 11,063 that descended from it could never resolve. It was waiting for an ancestor, so it was in nobody's log. One server went back to an old disk, and 21 s later the one that had acknowledged it was wiped. Waiting events were taken back only while catching up, and only from peers in reach just then | Configured peers compare a digest of waiting events at every sync. Parked copies are taken back whenever a peer has restarted. A server that is not configured counts as a copy only if it resolved the event, since a wiped server would never ask it | `a_lost_copy_of_a_waiting_event_is_made_again_…` |
| Seeds 11, 12 and 13 | **A wiped server said that it was ready, and answered 404 for a room.** Its peers listed the room, but the key of its create event could not be fetched at that moment, and the room was passed over. Only rooms under the server's own lost key were guarded | Any listed room under an unknown key keeps it unready | `a_wiped_server_does_not_deny_a_room_…` |
| Seed 43 | **Certificates that did not verify.** After damage to its records a server still had events, but not their keys, and the prover kept only signatures under keys that it knew | It falls back to the signature under the unknown key | `a_prover_that_has_lost_a_key_…` |
| Seed 2 | A 409 that named nothing as missing. The event was parked at the first look, and in its room at the second | It looks again | none but the checker: it is a race of microseconds |
| Seed 1 | A join's certificate was in base64 without padding, which `roomstate verify` refuses | Padded, like every other | the checker, in every run with a witnessed join |

Reading the code for the first one also showed that copies of any room went to any server that had been met.

The first fix narrows a window and does not close it. With one copy, a rebuilt server cannot know what only a
cut-off peer holds. Waiting for every peer would close it, but then one dead peer keeps all others unready for good.
The checker still takes the next disk as soon as `/ready` says 200, so a long campaign may yet hit it. `copies = 2`
is the answer for those who need it. ([Later](lost-disks-and-keys.md), a server learnt to tell when it has to wait.)

## Campaigns

All of 60 s runs. None lost an event or gave a wrong state.

| Seeds | When | Faults | Refused | Median time to converge | Failed |
|---|---|---|---|---|---|
| 43, 201 to 208, 211 to 215 | after the five fixes above | 1,360 | 38% | 9.0 s | |
| 301 to 303, 311 to 313, 401 to 406 | as parents were chosen anew | 1,261 | | | |
| 501, 502, 511 to 515, 521 to 525 | once a rebuilt server waited for every peer | 1,238 | 47% | 10.8 s | 512 and 522 |
| 511 to 516, 521 to 526 | with the fix below, at `baf1895` | 1,251 | 33% | 5.4 s | |

**Seeds 512 and 522 failed for answering too little**: 6% and 8% of the questions for the current state. The new wait had only
tipped it over. The logs showed gap after gap of ten seconds: a connection begun while a server was cut off hung until its
timeout, and every request to that peer waited for that one attempt. Further attempts now start beside it, from 1 s on.
The regression test is `a_connection_that_hangs_from_its_start_…`.

The harness had gone out of date too. Once the local API refused foreign `Host` headers, the overload clients got no answer, and the
slow readers were turned away without anything failing. Two runs side by side could also pick the same port, since
a port is free whenever its server is down. Ports now come in blocks of 32, owned by whoever listens on the first (`497a2d0`).

## Decisions

**Faults come from outside.** Hooks in the server would be exact, but then the tested program is not the shipped one.
A hundred lines of C in `LD_PRELOAD` give a wrong clock, a full disk and a failing fsync to the real binary.

**A kill does not test fsync, so the library keeps an undo log.** Before each `pwrite` it saves the old bytes, and an
fsync forgets them. A power cut puts them back, and a torn tail puts back some sectors. Before the cut, fsyncs are slowed to
30 or 100 ms so that some write is under way.

**Redundancy hides bugs, so the checker takes it away.** With a copy elsewhere, a server that acknowledges before its
fsync loses nothing, and a cluster that is only inspected at the end looks perfect. Hence: all servers lose power at
once; a server that comes back is questioned while cut off; a server is held to its *own* earlier answers; nothing
acknowledged is posted again; and the event before a destroyed disk has a withheld parent, so gossip cannot save it.

**The offline resolution is the same library as the server's.** It shows that faults and orders change nothing, and
not that the answer is Matrix's. That is the job of the reference resolver and of Synapse.

**Overload is offered on a schedule**, by clients that hang up after 2 s and ignore `Retry-After`. Clients that wait
for their answers cannot offer ten times what a server takes.

## Planted bugs

`tools/planted-bugs/run` patches a copy of the sources, so that none of them is in `roomstate`. Its runs here were given a
patched build made by hand. With no bug switched on,
the patched build passed a run of the same kinds of fault.

| Bug | Caught as | Breaches in one 20 s run |
|---|---|---|
| Acknowledge before the fsync | 2: an acknowledged event is called missing | 1,419 |
| Acknowledge without a copy | 2: acknowledged events are gone | 4 |
| Cache "not yet resolvable" past a late ancestor | 2: an acknowledged event is called missing | 2 |
| Guess at a missing ancestor | 4 | 684 |
| Skip the check against the state | 1 | 30 |
| Skip catching up | 6 | 4 |
| Skip counting witnesses | 3: certificates that nobody vouches for | 1,965 |

The last was **missed at first**, for two reasons. It was planted in one of the two places that count witnesses, so it
changed nothing. And the liar hardly ever got a join: an honest contact was faster, and it lied about one room only. Now
each newcomer meets the liar alone first. Even so no newcomer was *fooled*, as was expected, because this liar's welcome
fails an earlier check. Liars that pass every check but the witnesses' are in `cli/tests/serve/deceiving.rs`, without faults.

The liar now sends such a welcome under faults too (`misbehave --conduct forge`), and with `--liars 2` a second one vouches
for it. Wanting a newcomer to be *fooled* by the planted bug, and not only a bad certificate to be seen, failed at first:
a third place refuses a certificate that no witness at all has signed. With the colluding witness that one passes, and the
bug gave 29 wrong states. It is now planted in all three. The patch had also gone out of date unnoticed: `patch` put three
hunks in wrong places without complaint, so it now runs with no fuzz.

## An independent check

The campaign before the last, at `ec3e66d`, had 1,195 faults in 12 runs, with nothing lost or wrong. But seeds 513 and 517 **failed**
promise 8: they ran side by side and had picked the same port. And in all twelve, most slow readers were turned away at once for
naming a wrong host, which nothing noticed. Each run now owns its ports, and a slow reader that gets 401 or 403 fails the run.

Somebody who wrote none of the server then read the checker, and each test that had been changed after it failed.

| Change | As strict as before? |
|---|---|
| Simulation: readers always ask for a certificate; withheld parents come when the faults end | Yes. More is verified, and every acknowledged event without its parent must still turn up |
| Simulation: more rounds of faults for a seed that has shown too little | **No**, [it hid a planted bug](simulation.md#the-further-acts-did-hide-something). Two checks were added |
| The reversed assertion on `caught_up` | Yes. It forbids what caused a stale answer, and still wants the old outcome after three seconds |
| Three tests that switch off the wait for peers, or the borrowing of keys | Yes, but one left the default untested: a wiped server that borrows the creator's key now has a test too |
| `rebuilding.rs` waits for three requests, not four | Yes. That is set-up, and gives the server less |
| `Host: localhost`; the planted bug in three places | Yes. Before, they tested nothing. In the simulation that bug is in the client's verifier too, so it can show only as a wrong state |
| `settling.rs`: several sources of history | Weaker in `b053577`, which hid a real gap. Stricter than at first since `86e7d08` |
| `settling.rs`: asking until the forger has had its chance | Yes. Every answer on the way is checked |
| `deceiving.rs` and `joining.rs` in `0465cd1` | Stricter |

In the checker itself, the servers' last exports were compared by their lengths. They are now compared as sets.

## A second independent check

At `6c3b1ca`, after the work on bursts, memory and stage 2. The figures (`results/faults.md` at `2b2e0e85`) are much as before.

**Seed 804 failed promise 8**, with `signal: 1 (SIGHUP)`. Nothing in the server or the lab sends that. The server had been paused
from 0.3 to 1.5 s into the run, and in that second the shell ended that had put the campaign in the background. Two `sleep`
processes, started the same way, showed the same: the stopped one died of SIGHUP, and the running one lived. So the checker was
right that a process had ended without a cause that it knew. It is unchanged, and the seed was not run again. Keep the shell alive.

**Two new promises had no test**: that other residents stand in for a silent contact, and that witnesses are asked again during a
history check. Both hold. A test was written for each, which failed with 502 once its line was taken out. They gave way to those
of `waiting.rs`, which came at the same time.

**`2bc8996` is stricter than before, and right.** It adds a limit on a campaign's sum of needless refusals, and leaves each seed's own
as it was. Its planted bug left 124 calls unanswered in 100 seeds, where about 26 may be. Honest servers left 37 in 454,623, a
25th of the limit. So a server that needlessly refuses one call in 600 would still pass.

## What is weak

- **Availability under this many faults.** With a fault every 0.6 s among nine servers, 30 to 60% of all calls are
  refused, because each start is followed by catching up. Before the fix above, a wiped server often took 10 to 20 s to
  be ready, though its pulls took a second or two: every silent peer gets its timeout first. So a minute has only four
  to six disk faults.
- **Overload passes by count, with little to spare for queries.** In one kept run (seed 3), 206 queries and 103 posts
  a second at the peak became about 140 and 160. The median query then took 1.97 s of its client's 2 s: the queue is
  bounded by its length, not by its delay.
- The disk's folder operations count as durable at once, and the proxy has no packets to lose.
- Flipped bits always hit the same server, which is from then on excused from remembering. It must still be right.
- A signing key is never lost in these runs.
- A seed does not replay a run. One of the [simulation](simulation.md) does.
