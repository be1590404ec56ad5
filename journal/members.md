# Members: taking part without the history

**The problem.** The join was verified in 263 ms, and then the user could do nothing. Sending, reading and leaving all got a 404 until the server had
downloaded and recomputed 2.2 million events, which took 7 to 13 minutes. We found that by using the server as a new user would. No
test had tried to talk after stage 1.

**The decision.** A server is a *member* of the room as soon as its join is verified. It follows the room through a feed from one resident, and checks each batch of events, called a frame,
against its witnesses' signatures. [The guide](../docs/protocol/members.md) says what was built, and this entry says why. Most of these choices were made by argument and not by
measurement, and each says so. The one trade-off that was built both ways is in [sealed-and-step-frames.md](sealed-and-step-frames.md).

## A frame depends on nothing but the two sets of heads

A feed could keep state that both ends share, such as the trie nodes that the member has already seen. That saves bytes, but the feeder
must then pack once for each member, and a member that changes its feeder starts again.

We made a frame a pure function of the heads that the member holds and the heads that it gets. Members that are in step hold the same
heads, so one packing serves them all, and only the witnesses' signatures differ. A member that reconnects names its heads, and needs no
session. The same format serves gaps and scrollback, since a page is a frame that starts from other seals. The cost is that each frame
opens the top of the state trie again. We did not build the stateful form.

## One stream for each member, not long polls

With long polls each update costs a signed request, so a resident would check one signature for each member and frame. A stream is signed
once. It also gives heartbeats for nothing, and a member needs those to tell a quiet room from a dead feeder within a second. The cost is
that a reverse proxy must not buffer the response. This was not measured either.

## When a member may move to other heads

The obvious rule is that new heads must descend from the old ones, as they did when a newcomer followed by polling. That is wrong for a
feed. Two honest feeders choose different parents during a partition, so a member that changed its feeder would be stuck until they had
merged. Taking any signed heads is wrong too, because a hostile feeder could replay heads from before a ban.

So a member takes heads that descend from its own, or whose witnesses' times are at least as fresh. The times of a statement say how long
its heads have lacked anything, and anything of the kinds that restrict. `Recency::try_move` is that rule. A test replays true old
updates to a member that has just restarted, which is when it knows least about time.

## A resident's word counts for nothing

A hostile feeder can acknowledge a member's event and drop it. We considered asking two residents for every event, which doubles the
requests and still fails with two liars. In its place the event stays in the outbox until the witnesses have signed heads that descend from it, and is
offered to another resident if that takes seconds. The honest case costs nothing. In the same way, one resident's refusal may be a lie,
so an event was given up only after three refusals ([later](members-under-attack.md), only after its witnesses').

That was not enough. A black-box check with cuts and lost disks lost 17 of 11,794 acknowledged events, all from members whose own disks were whole.
Cut off from its witnesses, a member followed by [step frames](sealed-and-step-frames.md), which need no witness. Its events then cited events that only the feeder had, and left the outbox as soon as a
step brought them back. Keeping them in the outbox alone would not have helped, since their parents went with the feeder's disk. Refusing to send
without witnesses would have, but then steps would be good for reading only. So an event now cites the last heads that the witnesses signed.
The cost is a branch that grows older during an outage, and at most 64 events until it ends. Steps have since been
[removed](sealed-and-step-frames.md#why-steps-went-and-what-that-costs), so a member has no other heads.

## The copy of the whole state checks itself

| Option | Why not, or why |
|---|---|
| Apply the state events of each frame | State resolution changes entries that no new event names. |
| Fetch each chunk of about 1,000 entries whose hash has changed | At 11 joins a second that is 11 whole chunks a second. |
| Have the resident prove the difference of two tries | It needs a new proof format, with its own attacks. |
| **Have the resident name the changed keys, fetch each with the usual proof, and compare the root** | Chosen. The list is only a hint, so it needs no proof. |

The same comparison covers damage on disk, so the copy needs no part in known losses. A copy that answered only for the newest
state would let no client page through a busy room, whose state changes every second. So the copy remembers its last changes.

## A slow reply made a member think that it was fresh

In 2 of 1,056 simulated seeds a member lacked a ban for over 5 s, and did not say that it was stale. Both had a spell in which the witnesses
answered 1.2 s late. A member reads each signature by its witness's clock, and took that clock's reading to be of the moment at which the reply came. So one slow reply made
every later signature look 1.2 s younger. Halving the round trip, as NTP does, would only halve the error. A reply now gives an interval. What the member believed
stays if it fits, which is exact for clocks that agree, and otherwise it assumes the end that makes states look older. A seed replays only with its own binary, so a unit test stands for these two.

With that mended, and with redactions in the scenario, 3 of 2,016 seeds still failed in the same way. The age was worked out when an update was
checked, and counted from when it was taken. In between, the member had fetched the power levels from slow residents, or had been paused. The age is now read at the moment of the move.
Both causes were read from the traces, and those three seeds have no regression test beyond the simulation itself.

Another of the 1,056 seeds did not converge because the outbox gave up one event for each back-off, which had grown to a minute. The newest event now stands for all.

## What a heal costs a member

A full heal takes a member 0.90 s of processor time, and the target is 0.5 s. `perf` during the heal of `bench members --scale 0.3` shows no hot spot. Of 1,072
samples, 21% are in the kernel, 15% in SQLite, 19% in allocating, copying and comparing, 6% in SHA-256, 4% in TLS and HTTP, and the rest in decoding and judging frames.

Storing looked like the part that could go, so we timed it alone: 27,900 rows of 520 bytes in 31 commits, three runs each on a busy machine.

| How the timeline is stored | Processor time |
|---|---|
| As it is: a row and an index row for each event, and two look-ups for redactions | 0.33 to 0.36 s |
| Without reading a new row before writing it | 0.30 to 0.34 s |
| … and without the look-ups for redactions | 0.26 to 0.27 s |
| … and with 8 bytes of the ID in the index, which an attacker could make collide | 0.18 to 0.23 s |
| Twelve events a row, and no index at all | 0.07 s |

Even the last would leave about 0.6 s, and a member needs its index to find gaps and the targets of redactions. So none of these was kept. What would meet the
target is not to fetch the far side until a client scrolls back, but then a bot would miss its messages.

A member's process had 63 MiB in the storm, and we first took that for a miss of its 32 MiB. An empty server has 37 MiB, of which 31 are pages of the
program. The storm now reports memory without those too, as the benchmark always did.

## Wrong guesses

- We expected `GET …/state` on a member that is not stale always to have the basis `witnesses`. Under load a step frame often arrived
  before the signatures did, so the basis was `checkpoint` for a moment. Two tests found that.
- A second `POST …/join` without `until` first kept the earlier request's `until`. A client that had asked for `verified` and then for the
  default never became a resident of a small room. Both requests now share one default.
