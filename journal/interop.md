# Sharing rooms with a real Synapse

**The problem.** Synapse could join through us and follow a room. But we could not join through it, and had no invites, knocks,
leaves or restricted joins between servers.

**The decision.** A join through Synapse is labelled `unverified` until we have fetched and resolved the whole history. Residents
tell each other which servers speak only Matrix, and send those ordinary transactions. All figures are from debug builds on a
shared machine with a load of 50 to 85 on 32 cores, against Synapse 1.167.1 on SQLite.

## A join that is not verified

Synapse answers `send_join` with a state, on its own word. Taking that would break the first promise, so we fetch the
history and compute. What should the caller see meanwhile?

- **Nothing until it is computed.** Safest for a client that takes the first line for "verified". But a join can be stuck
  for good on an event that nobody has, and a request that hangs says nothing about which.
- **A stage of its own, `unverified`, with no state hash and the basis `none`.** Chosen. It sorts below `verified`, so a
  client that waits for `until: verified` gets it only after the state is computed.

The plain join begins only after the verified one has failed. Starting it as soon as one contact turns out to be plain
would be faster with dead contacts, but any liar could then claim to be Synapse, take the join, and sit on the history.

## Where the history waits

Matrix gives history backwards, so nothing resolves until the last page. The pages go into the room as waiting events.
That made the restart free: what the room misses is where to go on. One trap: a server without peers takes its disk to be
current after a restart, and would have served a room of one event. Rooms of unverified joins now start with the standing `joining`.

`roomstate-lab interop --only join-synapse --room-version 12 --changes 2500`: 5,008 events, a resident after 3.2 s, about
1,600 events a second. With the default 128 events it is 0.3 to 0.4 s. Pages are fetched one at a time. Synapse is one
thread, so on loopback more at once should gain little; over a real distance they would, and I did not build that.

The ordinary asking for ancestors had a hole that no test had met. A stranger's events may take 4 MiB while they wait, and a
gap is filled from its new end. So a gap of more than that could never close: the allowance was full of events that waited
for older ones, which were refused for want of allowance. Lifting the limit for members would let one fill our memory with
a chain that never ends. Instead such a gap is walked twice, first noting only where each page begins. With that switched
off, `a_gap_is_filled_that_is_longer_than_what_may_wait` fails.

## Who sends to Synapse

In Matrix each server sends its own events to all others. We gossip instead, so somebody has to know which servers hear no
gossip. Before, only the server that Synapse joined through knew, and with it down our events stopped.

| Option | Why not |
|---|---|
| Ask every server for `/version` | 4,000 servers ask 4,000: the traffic that gossip is there to save |
| Mark our joins, or our key IDs | Unmarked would mean "ask", for every server in an imported room; and operators bring their keys |
| **Tell one another who was met on Matrix's API** | Chosen. Four bytes in each comparison of heads, and nothing in a room without such servers |

These were argued, not measured. The chosen one failed twice before it held, both times in the scenario that kills the
first server right after Synapse's join:

1. The server that Synapse had joined through, its host, told "contacts that have answered". It had not yet synced with
   the other resident, which had joined a moment before. That failed in both versions that I ran. I also made the told
   server wait for the join, which the list can overtake.
2. Then it failed once in 30 runs (10 seeds, 3 versions). By the logs nobody was told. The likely cause: the host had synced with
   the other resident *before* that held the room, and had it down as absent. It now tells those who last spoke to it about
   the room. Since then it has held in 60 runs of 60 (seeds 12 to 31), which makes luck unlikely but does not rule it out.

The window is not closed: a host that knows no other resident can tell nobody.

## The partition

My first plan had two roomstate servers writing. Reading Synapse changed that: if an event comes before its parents and ten
more do not close the gap, it asks *us* for the state there and believes it. The test would have compared us with ourselves.
So one server writes, in order, and the test fails if our metrics show a request for `state` or `state_ids`.

`roomstate-lab interop --only partition --seed N`, for seeds 2 to 31 in three versions: 89 runs (the failure above ended
one early), with 9,659 events, 1,101 merges and 4,759 entries in which the sides differed. State and auth chain were
Synapse's at every event. The whole of `interop` takes 44 s.

## What Synapse did that surprised me

- **It hides state events.** Under `joined` visibility, `backfill` and `event` redact power levels and invites like any
  message, and a redacted copy of those does not count here. `state` returns the same events whole. Without that fallback,
  the join of such a room never finishes; I switched it off to see.
- **It does not send an event back to the server that handed it over**, by its source. A knock or leave that we make through it has to
  go into our own copy of the room by our own hand.
- **After a partition it sends only each room's last event**, by its source, and leaves the rest to our `backfill`. It
  leaves a failed server alone for ten minutes unless it hears from it, so after a restart we greet it with an empty transaction.
- **A banned user cannot read the room's state at all**, not even the ban, though one who left can. My first test waited for that.
- **A withdrawn invite** reaches a server outside the room as an ordinary transaction, and counts only if it cites the invite.
  We now do the same in both directions.
- **ACLs ignore ports**, so on loopback they deny everybody or nobody. The scenario puts our server on 127.0.0.2.
- Nothing surprised me in the states. There was no difference at any event.

## A forgery that two good changes made together

To countersign a restricted join, we sign if our name is among the required signers. Meanwhile the request for a verified
join had stopped checking its own signature, since the join in it is signed anyway. Together: a stranger sends a join *of
one of our own users* with a junk signature, we replace that with a good one, and accept it. I saw it while merging the two,
before it was published. We now never countersign our own users' events. Without that line, the test's forged join is welcomed.

## ruma's types

([This was reversed later.](ruma-on-the-wire.md)) The server keeps its own small structs. Events must pass through as
the bytes that were signed, which ruma's types also leave raw; the large answers are streamed, which its responses
cannot be; and its IDs are stricter than Synapse's. Where they fit is as a second reader: the `endpoints` scenario
parses twelve endpoints' answers from both servers with them, and compares. It found no difference.
