# Showing messages that nobody has merged yet

**The problem.** In the storm of 3,000 newcomers (`docs/results/96-members` at `3faad224`), 96 of the 188 members that had become residents never showed 47,886
messages, and members got those of the heal up to 53 s late. Both had one cause. A timeline judged and carried events by the state of at most
19 heads, and a burst of joins leaves hundreds of forward extremities beside those.

**The decision.** A resident now judges an unmerged message as it would admit it. A feed now carries unmerged events too, under a signature on their
seals alone.

## How we knew

We had blamed the handover from member to resident, since only former members lacked messages. The records said otherwise. Every
server that had become a resident before 485 s lacked about 210 messages from 480 to 485 s, which was the last burst, even if it had been a
resident for minutes. None that became one later lacked any. The storm follows the timeline API only on newcomers, so the 96 original
residents had the same fault unseen. A message whose sender's join was not merged had no membership in the chosen parents' state, and was hidden for good.

For the members we listed, for each timed message, when it reached the servers on its own side of the partition.

| The message was sent | Residents, median | Members, median | Members, p99 |
|---|---|---|---|
| between bursts, at 400 s | 0.26 s | 0.84 s | 1.6 s |
| in a burst, at 482 s | 0.3 s | 3.2 s | 5.5 s |
| in the burst at the heal, at 242 s | 0.2 s | 22 s | 51 s |

The residents had those messages at once, so the network was not at fault. The joins of the heal cite pre-heal parents, which makes
them lagging branches, and those are merged 19 at a time after quiet periods of 3 to 9 s.

## The options

Only the last was built. The others were ruled out by argument.

| Option | |
|---|---|
| Merge lagging branches at once | Each is a large merge for every server. Deferring them is what [keeps a heal from collapsing](present-state.md). |
| More heads in a feed | Every witness would resolve a large merge of a new shape for each feeder and second. |
| Show an event on its origin's signature | A member would show a verdict that nobody has proven. |
| A signed statement for each extremity | It needs no new format, but costs every member three signature checks for each message. |
| One signature on all of them or none | One event that a witness lacks, which anybody can arrange, would hold back all the others. |
| **One signature on those that the witness holds** | It rides on the question that the feeder asks anyway, and never makes that wait. |

Such an event is sent twice, since it comes again under the heads. That keeps the updates as they were: a gap is still found from the
heads alone, and a feeder that drops the extra frames can only cause the old delay. A witness that signs a false seal in this way cannot be convicted by it,
but it takes `threshold` of them to mislead a member, as always.

## A join that the heads have left behind

Reading the same code showed that a member could be locked out just when it was new. An event left the outbox once the witnesses had it, merged or not, and in a heal
the heads can move to a branch that lacks a recent join. The user's next message then cited heads without that join, and got a 403. The storm sends only first
messages, so it could not show this. An event now stays in the outbox until the heads lead to it, and a join that they have left is cited again.

## A feeder that withholds

A member used to look for another feeder only when it was stale, after 5 s. A feeder now follows a round that had news with another a second
later, and a member opens a second feed when that is 0.8 s late. It does not ask its witnesses for residents then, because a slow popular
witness makes all feeds late at once. The messages of those seconds still miss the target of 2 s. Only two feeds at all times would avoid that, at
twice the traffic for everybody.
