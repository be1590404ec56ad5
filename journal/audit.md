# Auditing a homeserver

**The problem.** An admin whose room has lost a ban does not know which merge to ask `explain` about, and cannot tell a state
reset from a damaged database. `roomstate audit` must list every reset and every wrong stored state among millions of events.

**The decision.** A cheap sweep finds the suspicious merges, and only those are traced in full. Stored states are checked by
comparing their changes, and are never listed whole.

## Resets

Tracing a merge copies its conflict with all auth chains: 18 to 38 ms for an everyday one in a large room,
[as measured before](explaining.md). A room has too many merges for that. So a sweep compares each merge's state with
its parents', which share most of their structure. Only a merge at which an entry seems to go backwards, in a way that
has not been traced yet, is traced. The hundreds of merges that heal one partition lose the same entries, and cost one
trace.

`Room::losses`, which a server uses for its own log, needs no trace. But it cannot name the cause, and naming it is the point.

The sweep could drift from the trace's definition. So a test explains *every* merge of 150 hostile rooms, and requires
the same list. It failed twice, at seeds 56 and 146:

- We first blamed a difference in how the two follow replaced entries. That was wrong, though it did show that an
  outlier has no such chain. Without one, a reset to an entry from before our server joined would have passed for two
  changes at once. An outlier's predecessor is now the event that it cites for its own key.
- The cause was that an explanation names only the worst loss of a key. Where two parents lose their entries, the other
  one was marked as traced and never reported. Remembering the losses of a key together cured one seed and not the
  other. The audit now takes all losses from the trace.

**Overruled entries are listed too.** `explain` sets them apart from resets, since a demotion that undoes an unban is
state resolution at work. To an admin they are the same complaint, so they are one list with a `kind`. **A gap is a
third kind**: a wrong answer to `/state_ids` resets a room with no merge at all.

The sentences use whole user IDs. "Alice" reads better, but anybody can take that display name, and the reader is about
to hand out power on the strength of it.

## Stored states

Listing each stored state would cost the room's size at every event. Each event instead inherits the set of wrong
entries from a parent, and adds the net change of Synapse's groups, less the net change of ours. In a healthy room both
are one entry, and cancel. The same set gives the report its shape: one finding where an entry first goes wrong, with
the events that inherit it.

Right after a gap the stored state is the input, so damage there cannot be told from the truth. The guide says so.

## What it costs

    roomstate-lab gaps --scale 0.0025 --gaps 25 --database 364 --out db
    roomstate audit db/homeserver.db --threads 4

That is an SQLite file of 6.3 GB, with 364 rooms, about 2 million events and 21 million rows of state. It is generated,
with the tables and the habits that we saw in a real Synapse. One run, with every signature checked and at a load
average near 100 on 32 cores, took **149 s**, 190 processor seconds and 97 MiB. It found 216 resets, and no wrong state
or verdict. A dump of one room with 2.2 million events and 2,123 gaps took 174 s and 1.4 GiB, with `--unverified`. No
database of that size on PostgreSQL was measured.

## The test

It needs a real Synapse with gaps, and must not depend on timing. Two Synapses and a cut network would give gaps only
when retries and back-offs fall right. Calling Synapse's handlers in its own process would be exact, but would store
what we chose, not what Synapse does. So the other server is a script: it answers a join, `/state_ids` and `/event`,
offers one event to `get_missing_events` and withholds the rest. It sends nothing by itself. Each step waits for a row
in Synapse's database.

Our first scenario did not reset as planned. Alice banned Bob, unbanned him and was demoted, and we expected the ban
back. But the ban is in the conflict too, and was refused along with the unban. Carol now bans him.

Synapse also scrolls back, which gives an outlier a state, and in room version 12 it makes a faster join. Neither may
cause a finding. It passed ten runs of ten, two at a time at a load average near 100. Before those two steps were added,
it had passed ten others, and once in each of the room versions 6 to 12.

## Hostile rooms in a real Synapse

One scripted room says little about false alarms. So we once fed 20 hostile rooms, of 1,570 events, to a real Synapse in
four of the ways that `tools/synapse/feeds.py` has (live, with purges, with erased redactions, and with gaps), and
audited its databases.

| Fed | Resets | Wrong states | Wrong verdicts | |
|---|---|---|---|---|
| `live` | 98 | 0 | 0 | |
| `purged` | 97 | 5 | 0 | After a purge the feed answers `/state_ids` carelessly on purpose, so some are expected. We did not trace each |
| `censored` | 98 | 1 | 1 | **False alarms.** Synapse had rejected some power levels and then pruned them, and the redacted copy passes. Such a copy is now left out |
| `gaps` | | | | **The audit failed**, on a room with more than 20 forward extremities |

The last was an old bug of `explain`. Beyond 20 parents the resolver compares each with the next, and the copy that is
made for a trace could compare them only with the first. After both fixes `censored` has no wrong state or verdict.
`gaps` has 100 and 24: that feed too answers `/state_ids` carelessly, at events whose ancestors are all there as
outliers, so that the right state can be computed. We did not trace each of those either.
