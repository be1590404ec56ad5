# One door into a room, and a budget for each sender

**The problem.** Events entered a room in five ways, and each decided for itself whom to trust. A server that knew only a
private room's ID could push rejected events into it. They were stored, resolved, and pulled by every other resident. So 121 MiB of
rejected power levels grew five servers from 36 to 480 MiB, 200 events with old parents cost each 30 seconds of processor time, and
one event under a withdrawn key kept restarted servers from ever becoming ready.

**The decision.** All events go through one function, the *door*, which knows who delivered them. It drops what fails against its own
`auth_events` unless something cites it, takes only membership from strangers, and charges time and bytes by name and address.
[The guide](../docs/protocol/admission.md) has the rules. They came in `fed82c1`, and the queue in `2f9eede`.

## Dropping without splitting the room

A rejected event can be the parent of an accepted one. A server that refused it for good could never resolve that child. So
the one rule that overrides all others is that a cited event is taken from anybody: its hash fixes what it is.

That alone would make pulls crawl. A log lists the rejected parent first, when nothing cites it yet, so each one would cost
a wait and a fetch by ID. Three places to keep dropped events were considered, and only the last was built.

| Where | Why not |
|---|---|
| Nowhere | A round trip for each cited rejected event in a history |
| A cache in each room | It is memory that a stranger fills, in every room, and one sender can flush another's |
| In the delivery: one request, or one whole pull | It ends with the request, and nobody else can touch it |

With that last step switched off, the test in which a second resident must get a cited rejected event fails.

## Ways around the rules

Each of these was found by asking how the rule could be avoided, before any test showed it.

- **Wait first.** An event whose `auth_events` are unknown cannot be judged, and a room used to resolve all waiting events at one
  stroke when the missing one came. Now a remote server's event is judged and charged when its ancestors arrive.
- **Restart.** Who had left a waiting event was known only in memory. After a restart a stranger's events counted as the
  operator's, and its allowance was whole again. That record is now in the room's file.
- **Sign with an unknown key.** Such an event was parked before any room saw it. It is now put to the same rules first.
- **Send two.** The second cites the first as an auth event, which makes the first "cited". A delivery remembers which
  events were invalid, and drops those that rest on them. Across two requests the trick still stores the first event, at one
  resident and at a member's rate. A member could store a valid message of that size anyway.

## What the first rule got wrong

"Take events only from servers in the room" shuts out mirrors, which hold a room without a user in it. A newcomer would
refuse the gossip of the very server that gave it the history. So a join's contacts are remembered, and over a link that
we chose, the event's origin counts in place of the deliverer. That gives nothing away, since the origin could have sent
the event itself.

It also shuts out the last server of a partition's far side, if that is a Synapse: it never sends its old join again,
only new events that cite it. So an unknown join is fetched from the sender.

**A mistake of our own.** The first version looked at every postponed event on each pass, for 10 ms, and came back at once if
it had not finished. A few hundred merges waiting for their turn would have kept a core busy, at nobody's expense. It was found by
reading, and `facd215` has each event remember when its turn can come.

## A budget is one number

Each name and each address has one time, by which its costs will have been paid off at the allowed rate. That number is the
limit (refuse while it is over a minute ahead), the retry hint, and the place in the queue. There are no windows and nothing
decays. Accounts that are paid off are forgotten, so fake names cost no memory for long.

**A wrong guess: one rate for all.** A relay first paid in full. But an address has the budget of two names, so an
attacker could feed one honest server faster than the next would take from it, and bans would queue behind the flood. A
relay now pays a quarter. Holding the *origin* to its budget in the relay's place looks fairer and is worse: the
attacker spends its budget at one server, gives a valid event to another, and the first can never take what is built on
that. Both were found by reasoning, and not in a run.

The rates are a judgement, not a measurement: a minute's worth, 30 MiB and 12 seconds, was chosen to cover a backlog of
25,000 events from one source.

## Joins without strict priority, and without the worker's pause

Joins used to go before all live jobs, so a flood of joins left a room's own users one turn in sixteen. Above 320 joins
a second the room's worker also rested for 3 ms when idle, so that more joins would share an fsync. Both were switched
by an environment variable in one build of `2f9eede`'s code:

    roomstate-lab bench joining --scale 0.01 --visitors kept

It was an optimised development build, on a machine whose 32 cores had a load of 21 to 52 from other work. Three runs each, in turn:

| | p99 at 750 a second | Processor time a join, at 750 | Highest rate with p99 under 50 ms |
|---|---|---|---|
| Strict priority, with the rest | 22, 49, 108 ms | 0.70, 0.91, 0.81 ms | 1,000, 750, none |
| Turns, with the rest | 166, 17 ms, not reached | 0.94, 0.73 ms | 250, 1,250, none |
| Turns, without the rest | 14, 14, 45 ms | 0.90, 0.85, 0.69 ms | 1,000, 1,000, 750 |

The noise is larger than any difference, so this shows only that neither change is a collapse. This benchmark also has
hardly any live jobs for joins to compete with. The rest was removed in `4f12673`, as a mechanism that moves no figure
here. It may be worth a tenth of the processor time on a quiet machine, where it should be measured again.
([It was, and came back.](checkpoints.md#joins-a-second))

A small storm does have live events and a heal. It ran once in each way, side by side, with `d49102e`'s code and a load of 50:

    roomstate-lab storm --seed 7 --residents 12 --newcomers 100 --room-scale 0.02 --duration 90 --patience 20 \
        --until verified --users-per-hour 60000 --set threads=1

| In ms | Strict priority | Turns |
|---|---|---|
| Verified join, p50 and worst of 92 | 360, 9,427 | 364, 9,224 |
| The worst of the 63 whose first contact was honest and in reach | 854 | 855 |
| A user's join is acknowledged, p99 | 182 | 184 |
| An event reaches 99% of the residents, p99 | 223 | 232 |
| The last resident has merged both sides | 2,695 | 3,191 |

Neither lost an event or left servers in disagreement. The worst join came after the heal in both, and was not looked into. Residents
used about 4 seconds of processor time each, so their queues were short, and a full-size storm could still tell the two apart.

## Addresses

Private addresses had no limit, since they might be a proxy's. In a container every caller can be private, so the
operator now lists proxies. A limit for each address only moves the problem to sixteen addresses. So the last quarter of
each pool goes only to addresses that hold a 32nd of their limit or less. By arithmetic, taking all 2,048 connections
then needs 140 addresses.
