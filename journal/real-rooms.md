# Real rooms: one way in, and gaps at the cost of a whole room

**The problem.** Of eight real dumps of Matrix rooms, roomstate could answer for one. Missing keys blocked five, the format five,
and gaps nearly all. A production Synapse has rooms with 1,651 gaps, and `resolve --all` over a few hundred took minutes.

**The decision.** Every source is turned into the same two things: a file with one event a line, and somebody's word about the
room's states. What then waits behind a gap is worked out once, in one pass, in a `Reconstruction` that has no seals.
[The guide](../docs/operators/real-rooms.md) says how to use it.

## Why the server's way of assuming states was slow

The [*shadow*](assumed.md), a copy of a room's history in which assumptions hold, was made for one or two assumptions on
a running server. Reading it showed four costs that grow with their number:

- Each assumed state is a whole list, whose auth chain is walked through the log again.
- Each is built from a whole state, although it differs from the previous one in a few entries.
- Each answer names every assumption in its past, and walks over all that waits to name what is missing.
- It keeps one trie and moves it to the state that is asked for, and `--all` asked in the order of the IDs.

We did not profile which weighs most, since all four had to go.

## The options

- **Mend the shadow.** It must follow a room that grows, and start again when a gap fills. It is also strict where a database needs
  leniency: one bad entry makes a state unusable. Both would have become flags in code that a live server runs. Not built.
- **`hosted`**, which the Synapse module uses. It takes the host's word for *every* state and verdict, so there would be
  nothing left to audit. Not built.
- **A second user of `Fork`**, beside the shadow. It is eager and never changes, so it needs no invalidation. This is
  what we built. The price is that there are two mechanisms for assumptions, of which the offline commands now use only
  this one.

Stored states are a tree of sets, each kept as its difference from another. A Synapse delta, a whole state, a line of an
assumptions file and an answer to `/state` all become nodes of it. The state at a gap is made from that at the previous
gap, by the net changes on the way between the two nodes. Hashes are computed along the history's own tree of states, so
each costs its changes. An answer names the nearest assumptions only.

## What it costs

    roomstate-lab gaps --scale 0.01 --gaps 579 --out g
    roomstate resolve g/gaps.jsonl --keys g/keys.json --assumptions g/assumptions.jsonl --all --json --threads 4

These are processor seconds of single runs of a release build without LTO, on 32 cores at a load average of 60 to 110.
Wall times swung by a factor of two. A message that is left out makes a gap before each of its children, so 1,651 of
them make 1,857 to 2,123 gaps.

| Events | Left out | The states come from | Whole | With gaps |
|---|---|---|---|---|
| 22,206 | 579 | 704 files, with the previous version | 1.6 | **197** |
| 22,206 | 579 | the same files | | 2.7 |
| 22,206 | 579 | one file of differences | | 2.0 |
| 22,206 | 1,651 | one file of differences, 1.9 MB | 2.1 | 1.6 |
| 22,206 | 1,651 | one file of whole lists, 286 MB | | 2.9 |
| 110,749 | 1,651 | one file of differences | 10.0 | 9.8 |
| 2.2 million | 1,651 | one file of differences, 160 MB | 248, in 635 MiB | 246, in 1,656 MiB |
| 22,206 | 1,651 | an SQLite database | 2.4 to 2.9 | **6.8 to 7.9** |

A room with gaps is a little *cheaper* than a whole one, since no closure is hashed and no seal is made.

**In a database, this room misses the target of twice the whole one.** A real Synapse stores a whole state at each gap,
as we saw in the test. So the database has 5.8 million rows of state in place of 0.7 million, and a row costs 0.8 µs. A
profile put 28% of the time into interning rows by comparing their keys. Comparing a hash of the key took that to about
17%, which did not show in the totals. A larger SQLite cache did nothing, and went again. Reading over several
connections would speed up the whole room's rows as well, and leave the ratio near three, so we did not build it. The
generated room is the worst case, since nine of its ten events are state events.

## Wrong guesses

- **The state before a gap's event.** Synapse stores the state *after* an event. We first took the event out again by
  looking at its group's difference: one entry added, one removed, so the removed one is what it replaced. Two children
  of one missing event broke that. Their groups differ by exactly one entry each way, and the removed entry is the
  sibling. We now put back what `unsigned.replaces_state` names, or else what the event cites for that key. Only that
  one event's answer depends on it.
- **Dropping exporters' fields by a list.** A sender may put any top-level field into an event, and then the hash covers
  it. Dropping it makes power levels look redacted. So the content hash decides: first without all unusual fields, then
  with every combination of up to five.
- **Made-up rooms have no hashes**, we thought. Three of the real files have invented hashes and IDs in the wrong
  alphabet. A file now counts as made up if most of its events lack hashes or cite something that is no event ID.
- **A database has all the keys.** It lacks its own server's. Refusing those events would put a gap after every local
  message, so they are taken, and the answers say `"verified": false`.

## The real dumps

We tried the files of gamesguru/dag-toolkit and gamesguru/ruma-lean-res by hand, with `--unverified`. Nothing of them is
in this repository. Those of 4 MiB and more, which are the large DAGs, could not be had, and no notary was in reach.

| File | Before | Now |
|---|---|---|
| An indented answer to `/state`, 74,878 lines | 74,881 lines of complaints | the assumed state, with all its 1,288 entries. Without keys: 6 lines, which say that 730 keys are needed |
| Two servers' answers to the clients' `/state`, and two lists of IDs | | `diff` names 17 and 27 differing entries |
| 51 real events, with a version 12 create event that has a `room_id` | | 3 resolved, and the missing ancestors of the others named |
| 3,888 real events without their create event | | still nothing: it names that event |
| Six made-up rooms | | all are read. The rules reject most of their events, since their senders never validly join |
