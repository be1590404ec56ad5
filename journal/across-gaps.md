# Across gaps

## The problem

Beside a real Synapse, a resident stopped for good after a purge, a vanished founder or one redacted invite.
[`assume`](assumed.md) gave states from a separate copy of the history, but no timeline and no sending, and needed an
operator for every gap.

## Where assumed events live

| Option | Outcome |
|---|---|
| Teach the timeline, the door and the choice of parents to read the separate copy | Not built. Each would have needed a second path |
| Give assumed events positions in the one history, with a label | Chosen. Those parts work unchanged, and the door loses its role `Assumed` and its six exceptions |

The price is that `position(id).is_some()` no longer means "resolved". So the refusal sits where seals are made:
`statement`, `finding`, `record`, `link`, `prove_steps` and `pack_frame` of `Room`. No caller has to remember it.

- **A label is a bit for each source, and the newest assumption.** Sets of all assumptions grow with the square of their
  number, and any member can make gaps.
- **Outliers are chained by stand-in `prev_events`.** Otherwise the present would take every old ban among them for an
  unmerged one, and replay it.
- **Only the auth chain of the state is taken unjudged.** The source may have rejected the event at which we assume, so
  what only that event cites is judged by its `auth_events`.
- **The operator's rows stay, as requests.** The history takes each once it is complete. So stored assumptions needed no
  migration, and `assume copy` keeps working. Their source is `Operator`, which nothing may ever sign.
- **A withdrawal rewrites the log** from the first assumed event on, when the room is next loaded. Promoting outliers in
  place would have changed closures and seals below events that were already saved.

## Following a source

A round asks the source for its forward extremities, and waits until the set of their missing ancestors stops changing.
Counting the room's waiting events instead would let any member put that off. Asking whether our own pull still brings
something would end too early beside a join's backfill, which brings the same events. A needless assumption costs a room
its certificates, so the first waits 10 s, or 30 s for a key. With 30 s for every gap, one odd message silenced a room for that long.

Events behind the cut would have kept `waiting` above 0 for ever. Dropping them would lose acknowledged events, and making
them outliers would accept state events that nobody vouches for. They are *skipped*: kept, and not counted.

Replicas are not handed each other's assumptions. They name each other in `assume.from`, which needs no new message, and
also refills a lost disk.

## What it costs

A join through a stand-in Matrix server, to a room of 100,000 members with 100 purged messages, on a busy machine and in
a debug build, with the 30 s wait: serving after 41 s, of which 5 s were that server's `send_join`. It took one `state_ids`
and one `state`, and 284 MB at most. A restart took 0.8 s. With the 10 s wait it served after 19 s. Each is one run.

Two residents were sent 366 messages in 45 s, each with a parent that never existed. Each resident made 6 assumptions and
used 5.9 s of processor time in all. Their 18 sends succeeded, they showed the last message 6.6 s after it came, and they
ended on the same state. The source got about 6,000 requests for the missing parents.

## Wrong guesses

- The first round measured progress only during its wait, and not during its own pull. A source with slow pages would
  have had its state assumed across a gap that it could have filled.
- The property test first demanded that our forward extremities equal the source's after each round. They do not: an
  assumption can wake a branch that ends in another gap. What holds is that no extremity from before the gaps remains.
- Giving an outlier the empty state looked harmless. The check for revived joins would then have found that nobody was
  joined at a ban behind a gap, and shut that user's whole server out of a private room.
- An older extremity, or one that the source had been sent, was taken to lie behind the gap. A source can answer 200 and
  drop a ban, and a stored assumption can predate its delivery. The banned server then read on. Now the two states are
  compared, and an extremity with a restriction that the assumed state has missed stays.
- A join that vanished at a gap was treated as one that a merge removes, whose server may read up to that merge. So a
  server that had left behind the gap read what came after it. It now reads up to its join.
- After a withdrawal, one cut above all gaps seemed enough. Our own undelivered ban between two gaps was then skipped.
  Such restrictions now get a cut of their own.
