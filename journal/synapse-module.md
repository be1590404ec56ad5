# Inside Synapse

**The problem.** Chat users are on homeservers, and most of those are Synapse. In a room of 100,000 members, two events that arrive
at once cost it several seconds, and it believes whatever state a join is answered with. It has no hook for either.

**The decision.** A module mirrors Synapse's state groups in our resolver, as a cache that can be dropped at any time. It replaces
three functions that *answer* questions about state, and leaves the functions that *ask* them to run unchanged on placeholders.
Joins are checked against one statement of each witness. [The guide](../docs/operators/synapse-module.md) says how to use it.

## Placeholders, and no rewritten callers

Replacing the resolver alone leaves most of the cost, because its callers read every fork's whole state beforehand and compare whole
states afterwards. There were three ways to stop that.

| Way | Why, or why not |
|---|---|
| Write those callers anew | They also prune forward extremities and keep Synapse's caches. We would have had to translate that logic, and follow each release of it. Not built |
| Have the store return a lazy mapping to everybody | Any of its many readers could then change one, or walk it on the reactor. Not built |
| Run the three callers on an *overlay* of their own object, whose store returns `Unread(group)` | **Chosen.** Nobody else meets a placeholder, and a caller that tried to read one would fail at once |

So Synapse's own lock, cache and guard against deleted state groups still surround every resolution. The same trick
shows the module the answer to `send_join` before Synapse has dropped anything from it.

**The current state is followed, not derived.** It is tempting to call it the resolution of the old forward extremities. That is false
once the server has left the room, during partial state, and after censoring. The mirror reads `current_state_events` once, and then
`current_state_delta_stream`, which Synapse writes in the same transaction.

**The mirror is told what each new state group changes.** Synapse stores every hundredth group as a whole snapshot. The
first version had no hook there, and so read that snapshot at the next fork. That was the worst fork: after 200 events
without one, the module took 211 ms for it, and with the hook 9 ms. (In two later runs under more load it took 50 and 49
ms, and that fork at most 146 ms in all.) The mirror keeps only notes that lead back to a group that it holds, since
Synapse may delete any other, and a deleted group reads as an empty one. A process that did not store the group still
reads the snapshot. Catching up in the background would cure that too, but would spend processor time on rooms that may
never fork again.

**Only accepted events enter a mirror.** Our merge assumes that a closure holds no rejected event. Teaching it otherwise
would have touched the step function for the sake of states that only a lying `/state_ids` or a changed verdict makes.
Those fall back. A room that has fallen back is left alone for a hundred times as long as the attempt took, so one rule
bounds the waste in small and large rooms alike.

**A redacted copy is no reason to fall back.** roomstate's servers wait for a whole copy of power levels, but the mirror
reads the very copy that Synapse resolves with. It only has to notice when Synapse overwrites that. Synapse does not
tell its other workers of this, so the module sends an invalidation of its own in the same transaction.

## Joins

**The first design had a statement for each parent of the join**, to check each `/state_ids` as it came. It was written
and thrown away before it ran: Synapse asks nobody about a parent that it has backfilled meanwhile, so a liar could get
round the check. Now the state that Synapse has *worked out* before the join must have the proven hash, however it came
by it. That also needs only one statement.

**One more hash proves all of the partial state.** The state trie keeps members in one half. With that half's hash, the
newcomer checks the create event, power levels, join rules, ACL and all the rest against the signed root, with no proof
for each entry. The hash needs no signature, since a wrong one fits no state. The witnesses are asked between
`make_join` and `send_join`. That costs one round trip. Asking beside `send_join` would cost none, but would leave a
join event behind for each bad template.

**Their keys are fetched beside `make_join`.** At first they came beside the question. Over a new connection, with the
handshakes of TCP and TLS, that was three round trips and not one. Now those pass while the contact's do. If the
contact's connection is open already and the witnesses' are not, it is still three. Keeping them open would take a
request to each witness more than once a minute, for ever, from every Synapse. These counts are reasoned, and a test
checks the order of the requests. No join was timed over a slow link.

**After a false state, the join begins again.** At first the check sat in `send_join`'s own loop, which hands the same
event to the next server. That failed once, at a load of 75. The event was made from the liar's template, the honest
server had not yet stored its parent, and it answered 403, after which Synapse asks nobody else. A liar could have aimed
for that.

**An honest answer can fail the hash**, because Synapse drops events whose keys are lost. Refusing would keep such a
room partial for ever. Checking the claimed IDs instead would let a liar have a ban dropped, by spoiling its signature.
So the module then asks each witness that vouched, and takes a state that all of them lead to. That assumes no more than
the proof did. Only a test with stand-ins for Synapse reaches this path.

**roomstate's own join through a Synapse** uses the same proof. It also needs the join's seal and verdict. A statement
on the join as the only head has the seal, and its state hash differs from the one before exactly if the join is
accepted. So that took no new endpoint.

## Figures

Synapse 1.167.1 on PostgreSQL, with default caches, at 100,000 members: `tools/synapse/module_speed.py`, which is the
`speed` part of `roomstate-lab module --members 100000`. The 32-core machine was shared, with a load of about 55 in run
A and 125 in run B, so trust the ratios and the processor time. A had five forks. B had three, and the query plan that
is kindest to Synapse. Medians, with the worst in brackets:

| | A: stock | A: module | B: stock | B: module |
|---|---|---|---|---|
| No fork | 51 ms (87) | 59 ms (74) | 67 ms (162) | 86 ms (88) |
| A fork | 7.9 s (9.3) | 65 ms (161) | 6.5 s (8.9) | 101 ms (224) |
| Its processor time | 7.3 s | 0.07 s | 4.6 s | 0.1 s |
| The first fork, which loads the room | 6.2 s | 2.5 s | 13.4 s | 4.2 s |
| The longest wait for `/health` meanwhile | | | 3.6 s | 85 ms |
| An event from the far side of a partition | 8.1 s (10.2) | 74 ms (316) | 11.6 s (21.6) | 112 ms (649) |
| Processor time for all of those | 154 s | 1.7 s | 57 s | 1.0 s |
| Processor time for the events of this side | 11.8 s | 19.3 s | 8.8 s | 8.5 s |

So a fork cost 1.1 to 1.2 times no fork in the median, and 2.6 times at worst. The room takes 20 MB. The partition is
small, with 120 to 200 events on this side and 12 to 20 on the far one. In B, one event waited 33 s in the inbox of the
Synapse with the module, until Synapse's sweep of that inbox found it. That happened in one smaller run too, again with
the module, to an event that never reaches it. The harness now waits until Synapse has let go of its inbox before it
sends the next, since [the race is Synapse's own](bugs/an-event-lay-in-synapse-s-inbox.md). At 500 members there was nothing to gain: 2.78 against 2.72 processor seconds in all.

**Where the worst fork's time goes.** The module now counts its own time. Run C is the same command with the hook on
state groups, at a load of about 75. Run D has 40 forks and a partition of 1,600 against 160 events, in the Synapse with
the module alone, at a load of 80 to 135.

| | C: stock | C: module | The module's part | D: module | The module's part |
|---|---|---|---|---|---|
| No fork | 76 ms (86) | 56 ms (78) | | 90 ms (161) | |
| A fork | 5.2 s (6.3) | 79 ms (99) | 2.9 ms (7) | 85 ms (190) | 4.3 ms (26) |
| An event from the far side | 4.9 s (5.9) | 96 ms (146) | 3.6 ms (50) | 104 ms (2,151) | 6 ms (49) |
| The first fork, which loads the room | 5.3 s | 3.8 s | 3.8 s | 3.7 s | 3.6 s |
| The longest wait for `/health` meanwhile | 506 ms | 17 ms | | 12 ms | |
| Processor time in all | 142 s | 23 s | | | |

A fork costs 1.4 and 0.95 times no fork in the median, and the worst fork 1.3 and 1.2 times the worst event without one.
Against the *median* event the worst fork is still 1.8 and 2.1 times, but an event without a fork scatters as widely,
and the module's part is at most 26 ms. The 2,151 ms are Synapse writing a snapshot, as it does without a fork too.
Looking up a few events on the reactor, and not in a thread, together with the notes took the module's part of a fork
from about 7 ms to 3 or 4.

For events without a fork, the module's Synapse took 16.4 processor seconds in run C, against 15.8. At 1,000 members it
took 2.85 against 2.73 in the mean of ten runs, and 2.56 against 2.59 in five runs in which it went first. So we cannot
measure a difference there. In all, it took 3.77 against 3.82 s in those ten runs, and more than stock in three of them.

Synapse's listeners read changed events one at a time, and its resolver used to warm its cache for them. The module
reads up to 5,000 in one go. What that saves was not measured apart.

`roomstate-lab module --only hostile --rooms 1200` stored 86,036 events in room versions 6 to 12, with 200 rooms in each
of the six feeds. Both resolvers worked out 39,328 resolutions and 23,328 changes of the current state, and **none
differed**. Another 1,865 answers, or 2.9%, fell back: 1,790 as `unsupported`, 54 for a rejected event and 21 for the
room's version. Before versions 6 to 9 were among them, it was 2.3%. The planted wrong resolver was caught in 56 of 60
rooms, and each of those rooms still ended as in a stock Synapse. On 1.162.0, 1.163.1 and 1.163.2, all four parts passed
with 36 rooms and 1,000 members.

All six lies were refused on all four releases, and a stock Synapse accepted the two that apply to it. Synapse's own
suite passed with the module on: 5,417 tests, and 530 skipped, on SQLite. It passed again with the hook on state groups.
In one run between those, at a load of 130, one test of Synapse's Rust HTTP client timed out. It uses no room. Run once
more, its file passed with the module and had an error without it.

## Wrong guesses

- **That the query plan did not matter.** With default settings, without JIT, with more `work_mem` and cheap random
  reads, and without nested loops, a fork took stock Synapse 5.3 to 7.9 s, in no order. Then a run without hash and
  merge joins took 4.1 s. Side by side, that plan needed 4.1 to 5.0 processor seconds against 6.1 to 8.2, so it is the
  one in use.
- **That a missed eviction would show as a disagreement.** With evictions switched off, twelve rooms with censored
  events still agreed. The lab now demands the evictions themselves.
- **That Synapse comes to rest.** When a public room closes, it was still busy after 100 processor seconds, probably in
  its user directory. One run was ended there, and its figures lost. In B both processes were paused to get past that
  last step, whose processor time is no longer measured.
- **The first harness let a room die quietly.** Synapse forgets an event on which its rules raise an error, and then
  lacks a parent for all that follows. It stored 20 of one room's 55 events, and resolved nothing in it. Such events are
  now stored as rejected.
- **The first lie in `send_join` proved nothing.** The test looked at the final state, which `/state_ids` repairs even
  in a stock Synapse. The control caught that: the lie did not work without the module either. The test now demands that
  the join itself fails.
- **Timing 200 events in one Synapse and then in the other** gave 19.3 against 11.8 processor seconds, in run A, for
  events that never reach the module. The two now take turns every ten events.
- **That a worker had missed a censoring.** The test with workers failed in 3 of 12 runs, with no eviction after 100
  forks. In each of those, the event's row in `event_json` was untouched, although the redaction was marked as censored.
  The test had Synapse look for redactions every 200 ms, and with no retention period. If the main process looks before
  the worker's news of the redaction has cleared its event cache, it takes the redaction for a forbidden one, and never
  looks again. So there was nothing to miss. The test now lets Synapse look once it sees the event as redacted, checks
  that the row was overwritten, and demands an eviction in both processes.
