# Assuming a state or a copy

**The problem.** Synapse builds on gaps and on redacted copies, so a room that we share with it can become unresolvable for good.
One redaction of a power-levels event is enough. An operator needs a way forward. But we promise that an answer depends on the
event's ancestors alone and never changes, and an assumption breaks both.

**The decision.** Assumed states are worked out in a separate copy of the room's history, the *shadow*, which has no seals and no
log. The real room never sees them. [The guide](../docs/operators/assumed.md) says how to use them.

## Where the assumed events live

- **In the room, with a flag**, as Synapse's outliers. Every reader of the room would have to look at the flag: seals, the
  log, pulls, witnesses, templates. When a gap is filled, events would have to be taken out of tables that only grow.
  Not built.
- **In a second history that is loaded from the log**, with only the states at the edge of the gap. It needs the closure
  of those states, which is most of the room, so it saves little memory and reads two million records. Not built.
- **In a copy of the room's `History`** (`d97ba2c`). That is a few large vectors, so it is quick to copy. It is a type of its
  own, `Fork`, which can be read as a history but has no seals and no log. When anything that it rests on changes it is
  dropped, and the next question makes a new one. So there is no code that undoes anything.

The events themselves need no new place. Those after a gap, and those of an assumed state, are real signed events that
wait in the room like any others. Only the list of IDs, or the redacted copy, is stored. A room without assumptions
reads one empty table, the first time that somebody asks about an event that waits.

## What it costs

The full room on a release server, with one message left out 5,000 events from the end, so that 4,983 wait. The
true state after the gap, of about 620,000 entries, was assumed by `PUT`. One run, at a load average of about 60 on 32 cores.

| | Time | Resident memory |
|---|---|---|
| Before | | 566 MiB |
| The assumption, which makes the shadow | 1.15 s | 922 MiB |
| The first answer, at the last event: it builds a state trie | 1.22 s | 950 MiB |
| The same again | 8 ms | |
| After the message came | | 601 MiB |

The assumed hash was the true one. **A stuck room of that size needs two thirds more memory**, and its joins are held up for a second,
twice. We accept that for a last resort.

## The leak that the types did not stop

The test gives hostile rooms gaps and redacted copies, assumes true states, and lets events come in any order with
questions between. Each answer must equal the plain reference resolver's, and that of a shadow made afresh. At the end
the missing events come, and every seal must equal that of a room which never had assumptions.

That last check looked like a formality, since the shadow only reads the room. It passed on the usual 200 rooms. With
`ROOMSTATE_SOAK=30` it **failed in at least 6 of 6,000: the real room had a wrong state**. Our first guess was a bug in the
resolver that depends on order, but the same orders without assumptions were right.

A copied history shares its events' parsed auth fields through an `Arc`, and an invite's fields remember which
third-party-invite events its signature holds under, *by event ID*. In the shadow that ID stood for a redacted copy,
which has no keys. So the shadow wrote "no" into the real invite's memory, and a later real merge believed it. The
memory is now keyed by the copy (`754a56e`), and those six rooms are a test. It is the only interior mutability in
`rules`, `resolve`, `trie` and `room`. After the fix, 20,000 hostile rooms and 1,200 partitions passed
(`ROOMSTATE_SOAK=100`).

Of six bugs planted in the shadow, the test caught five. The sixth kept a redacted copy in use after the whole one had come
but still waited. It is caught now that the missing events come in any order too.

## Two things that we had not thought of

- **One assumption is not enough, and the operator cannot guess where.** We assumed the state 2,000 events after a gap in a
  generated room, and its head stayed unresolvable: other branches also came from the gap. Hence `gaps`, which names the
  events right after it. There it named one, and that was enough.
- **Strangers' allowance.** Events after a gap wait for ever, and a server may leave only 4 MiB of waiting events. So we
  would have refused Synapse's transactions after a few thousand events. An event that has an assumed answer now gives its
  allowance back, as a resolved one does.

## A rule that we kept strict

Synapse takes any auth event as an outlier. Here only the events of an assumed state and their auth chains may be one.
Otherwise one assumption would quietly carry the room over every later gap that is only behind an auth event.
