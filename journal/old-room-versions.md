# Room versions 6 to 9

**The problem.** Many of a homeserver's rooms are older than version 10. In them a power level need not be an integer,
and Synapse validates little of it. Whoever can send power levels can write something that two servers read differently,
and so split the room.

**The decision.** roomstate reads levels exactly as Synapse does on Python 3.11, however absurd they are. Where Synapse
fails on a value, the event that needs the value is rejected.
[The guide](../docs/developers/synapse.md#room-versions-6-to-9) lists the rules.

## How to hold a level

A level can have 4,300 digits, and two that differ only in the last one decide a ban. None of these was built but the
last, so there are no figures.

| Way | Why, or why not |
|---|---|
| Saturate at 64 or 128 bits | Two huge levels become equal, and a ban that Synapse accepts is rejected |
| Number the room's distinct levels in order | A later event can fall between two, and a verifier sees only some of the events |
| A library of big integers | The rules never add, and only compare. Every level of every room would take an allocation |
| An `i64`, or else the digits | **Chosen.** Comparing the length and then the digits is the order of the numbers. A map of levels still takes 12 bytes an entry, and has its rare values in a list beside it |

The table of digits is Unicode 14's, written out. Asking a library would let an update change verdicts, and so seals.

## Failing counts as rejecting

Synapse reads the sender's and the target's level, `ban` and `invite` for every member event, whether it needs them or
not. So under `"ban": "x"` nobody can join a public room. From version 10 our rules read only what the verdict turns on,
and a public join reads no power levels at all. Before version 10 it must.

A list can stand where an object should. `"notifications": [1, 0]` is accepted, and is then a map from 1 to 0 and from 0
to 1, because Synapse indexes the list with its own elements. Rejecting all lists but the empty one would have been 20
lines shorter, and would have let any moderator split us from Synapse.

The module leaves a room to Synapse if its state rests on such power levels, since Synapse would raise an error in a
merge where we go on.

## Version 8

Its rules read a join's authoriser, and its redaction strips that. So the whole copy and the redacted copy of one event
get different verdicts. The `auth_events` do not tell which joins had an authoriser, because a stripped one looks like a
join that cites one event too many, and one without an authoriser like one that lost it. Every join in version 8
therefore needs a whole copy, as power levels do. The price is that a redaction does not erase a display name there.

## How we know

`roomstate-lab judge` gives both sides hostile rooms whose levels are spelt in five ways, or are 41 digits long, or are
no numbers. Its odd rooms put each of 112 odd values into a room's first power levels, and try 13 events under each.
They also try seven joins and knocks under each join rule, in each version. With 1,200 hostile rooms and 4,025 odd ones,
none of 116,142 events differed but for the stated differences. `roomstate-lab interop` runs its scenarios in all seven
versions.

Two things went wrong. `explain` showed a huge level as the largest that JSON can hold, and so called two different
levels a tie. It now compares the exact ones. And the generator itself panicked on the rare room in which it had put a
list in place of an object, and had that accepted.

Seven versions side by side also made `interop` fail once in four runs, for a reason that has nothing to do with
versions. A server that imported a room lost three saved events. They had been parked for a key, which came from our own
sources in the same moment as the create event's. Once the room had begun, they lacked that key again, now from the
room's notaries. An event that still awaits what has just come is dropped, so that it is not released for ever. A parked
event now also remembers whether its room was there.
