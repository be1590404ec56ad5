# Synapse as the judge

**The problem.** "The same answer as Synapse" is the definition of right, and our plain reference resolver cannot
establish it: it shares the rules with the real one, and both come from our own reading of Synapse. It takes
Synapse itself, rooms in which a misreading changes an answer, and evidence that it would.

**The decision.** `roomstate-lab judge` runs a whole Synapse in its own process, gives it and roomstate over a thousand hostile
rooms, and compares every answer. A dozen deliberately wrong resolvers must fail the same comparison.

All figures are from `roomstate-lab judge` (Synapse 1.167.1, Python 3.11, a busy 32-core machine).

## How much of Synapse to run

| Option | Why not, or why |
|---|---|
| Its resolver alone, on a store of ours | We would compute the auth difference for it, which is where the readings differ most. Not built |
| A live server over HTTP | It takes events only in rooms that it has joined, and no API gives the state before a rejected event. Not built for this purpose |
| **A whole homeserver in the harness's process** | Its real store and chain cover index, its keyring and parser, in about 130 lines. Chosen |

It costs about 11 ms of CPU an event (1,200 hostile rooms and 1,368 odd ones, 97,332 events: 18 CPU-minutes, 2 min
18 s with `--jobs 20`, choosing the recording included). One process serves many rooms, because starting one takes seconds.

One thing had to be added. In about 2% of hostile events Synapse's rules raise an exception that is no
`AuthError`, and Synapse stores nothing. With one or two such events in a typical room, it could have judged little
after them. So the harness stores them as rejected, and the report counts them apart.

## Rooms that can tell resolvers apart

Rejected events make no conflicts, and an event with blindly chosen `auth_events` has little chance. So the generator asks the
reference resolver for the state at each new event and picks something that is allowed there, or nearly so. In
1,000 rooms (77,811 events), 58% were accepted, 7,600 had two parents and 4,120 more, and Synapse accepted 641
third-party invites, 1,423 joins with an authoriser and 302 knocks.

Counting rejections by rule showed what the first version hardly reached: knocking for another user 5 times in
1,000 rooms, changing an event level above one's own 10 times, a create event with `auth_events` once. After
steering towards them: 45, 23 and 74. A test now requires every rule to occur.

How many of the default 1,200 rooms catch each wrong resolver:

| Wrong resolver | Rooms | Wrong resolver | Rooms |
|---|---|---|---|
| No mainline | 815 | Swapped tie-break by event ID | 389 |
| No check against the state | 778 | Unconflicted entries not restored | 311 |
| Parents merged two at a time | 697 | v2 for v2.1 (of 400 rooms) | 221 |
| No auth difference | 661 | No conflicted subgraph (of 400) | 158 |
| No timestamp | 991 | The specification's auth chain | 66 |
| No sender power | 558 | The specification's power ancestors | 15 |

We expected the last two, where Synapse and the specification disagree, to change over half of the rooms. In
these rooms they change at most 7%. That is the reason for over a thousand rooms: a hundred would miss the last
one about one time in four. Longer rooms do better for the same work: with `--stretch 8`, 52 of 150 rooms catch
it. But one merge that Synapse cannot finish then leaves far more events unjudged, so the default stays short.

## What it found

| `judge` | Rooms | Events | As in Synapse | Raised in the rules | Raised in a merge, or after one | Create with `auth_events` | Other |
|---|---|---|---|---|---|---|---|
| (default, as in CI) | 1,200 | 93,513 | 91,644 | 1,816 | 28 | 25 | **0** |
| `--seed 1000000 --rooms 4000` | 4,000 | 309,365 | 302,917 | 6,120 | 279 | 49 | **0** |
| `--seed 2000000 --rooms 150 --stretch 8` | 150 | 85,337 | 81,399 | 1,979 | 1,947 | 12 | **0** |

The tiny rooms with odd or malformed PDUs were another matter: their first run differed in 87 of 1,350 rooms. One was a
mistake of ours. The rest were of a few kinds that we chose to keep, and that are now stated, each recognised narrowly.
Of today's 3,819 events, 3,664 are as in Synapse and 155 differ in a stated way.

The resolver and the rules passed at the first attempt, which is why the wrong resolvers matter: without them,
that would as likely have meant a comparison that compares nothing. A test also flips each recorded verdict and
spoils each recorded state of one room in turn, to show that no stated difference excuses them.

The findings were all at the edges, and none could be read off the specification:

- **The same parent twice.** Synapse accepts the event, and then its database refuses it (a unique index on
  edges). Had we accepted it, it would have become a head that no Synapse can follow. It is now invalid.
- **A version 12 room ID without `!`** passed our parser and not Synapse's. Fixed.
- **Synapse's size limit is 65,522 bytes, or 65,459 for an event that replaces an entry**, because it measures
  after adding its own `unsigned`. We keep 65,536: a limit that depends on the state cannot be checked on arrival.
  A sender who wants to reach Synapse must stay below its figures.
- **Synapse can fail in the middle of a merge**, when it replays a third-party invite against a malformed key from
  another fork. It then cannot take that merge or any descendant. We treat the replay as failed. These are
  the only events of the hostile rooms on whose state Synapse has no opinion, apart from member events without a
  `membership`, which it drops before it looks at their parents.
- **A redaction changes later verdicts in Synapse.** In version 10 it accepted an invite from a user at level 50
  after power levels with `invite: 100` had been redacted. We reject it, as designed.
- **A mistake of ours in the generator:** a second create event in version 12 has a room ID of its own, and
  Synapse rightly refused to resolve a merge with it.

[The guide](../docs/developers/synapse.md) has the full lists.

## Recorded answers

Seeds with hashes of the answers would be tiny, and would break at every change to the generator. So the events
themselves are recorded, gzipped. Hashes and signatures do not compress, so the rooms are chosen greedily: the
fewest that exercise every rule and catch every wrong resolver in every room version. They take 170 KB, the odd
PDUs of versions 10 and 12 another 150 KB, and the test runs in about a second.

## Not covered

Synapse runs on SQLite here, and PostgreSQL refuses other things (NUL in a string, for one). It is given one
order of arrival. Hostile rooms have seven users, so the judge says nothing about size: the tests against the
reference resolver and the benchmark's comparison with Synapse's resolver do that.
