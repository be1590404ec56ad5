# The join's waits

**The problem.** In five standard storms the verified join had a p99 of 1.2 to 12.6 s against a target of 1 s, and the first
message 6 to 14 s against 1.5 s. We sorted each storm's joins by time, and read the newcomers' logs of a sixth.

| Where it waited | How it showed |
|---|---|
| A message went to three witnesses in the order of their names, and to one more every 600 ms | 3 to 5 s after every join in the partition |
| The witnesses' lists of transaction IDs differed by the join itself. They were asked again only once the dead ones had timed out | 5 s more, or 10 |
| A connection attempt from before the heal waited for TCP's next retransmission, and every request waited for that attempt | 8 to 20 s after a quorum's return |
| Exactly three witnesses had the parents, and the sender was one of them | Joins of 7 to 13 s, all within 200 ms of the heal. This cause was read from the code |
| Contacts and witnesses were busy with the heal's backlog, or offered parents that it had made stale | Joins of 1.5 to 3 s. Nothing here changes that |

## The first message

One type, `member/quorum.rs`, now puts every such request to the witnesses. It asks those that are known to answer, all the others
after 300 ms, and each one again at its own pace. The threshold is as before.

| Option | |
|---|---|
| Send every event to all witnesses | Not built. It triples the popular witnesses' work for good |
| **Begin with the signers of stage 1** | Chosen. They have just shown that they hold the parents |
| Skip the list of transaction IDs | Declined: a retry after a lost disk would make a second event |
| **Ask for that list beside stage 1** | Chosen. The join is not on it yet, so the witnesses agree, and need not search the room for a server that they have never heard of |
| Keep that answer for good | Declined. A send an hour later would rest on a list from before a heal. It counts for 5 s, as long as a new answer may take |

Connections in the join's lane made no second attempt, so as not to add to a busy server's handshakes. They now repeat only TCP's
first packet, once a second, which a busy server's kernel never lets happen.

## The second template

- The search counts the signatures without the sender's, both to begin and before it spends the second event.
- A resident named its three nearest residents as helpers, and the newcomer then dropped those that were its witnesses. In a small
  federation that often left none. The resident now leaves them out first.
- The first round asked only the silent witnesses, so kept statements came with the second, after about 600 ms. All rounds are now alike.
- `wait_for_helper`, 2 s, and the separate rounds for helpers' names are gone. The history is checked once the signers have named nobody.
- Most contacts' refusal ended a join after 2 s, which cut off an honest contact on a slow machine. The others now get as long as any request.
  A banned user with a dead contact waits 8 s for the answer.

We first let any witness that the quorum could spare take the join as soon as a contact lacked the parents. The test with hostile contacts
showed that one liar could then send every join to the witnesses. They are now asked only if nobody has taken it after 550 ms.

`wait_for_fresher` (1.8 s) and `template_patience` (1 s) stay. Each bounds an attack, by a stale template and by wasted join events, and
a join with honest and prompt servers reaches neither.

## A newcomer without a notary

We set out to take it from five round trips to three. That cannot be had safely. A contact first hears of the newcomer after 1.5, and
fetching the key takes 2, so its welcome arrives after 4 at the earliest. If it has to ask a room's notary, which fetches the key too, that is 5.

| Option | |
|---|---|
| Answer `make_join` before the key is checked | Not built. It gains one, and shows the forward extremities to anybody who borrows a name |
| Begin the fetch on a name in the handshake | Not built. It gains one, but forged packets could then fill the fetches, which are shared out by address |
| Take the room's notary's word for requests | Not built. A stolen key would work for a week after it is retired |
| **Have the witnesses fetch the key at the start** | Chosen. It gains one, since their template comes while the contact fetches, and trusts nobody new |

## Names and greetings

A quarter of a resident's processor time went to looking up the room's 4,000 dead servers, with a new resolver each time.

- One shared resolver would let a stranger's slow names share a connection with everybody's, which is
  [an old attack](bugs/slow-names-froze-every-room.md) in a new place. So resolvers are kept for reuse, and each serves one lookup at a time.
- A round of greetings took a minute, and the pauses needed twenty rounds to grow beyond that. A silent server now waits half a second
  for each silent server of its room. In such a room, a Synapse that was down and sends us nothing is found half an hour later.

## What was measured

All on one shared machine, one run each unless it says otherwise. Before is `4be2f044`. After has the changes up to `7e41af89`, and
other work of that day too, so only the simulation shows the state machine's gain nearly by itself.

`roomstate-lab scale --residents 16 --newcomers 160 --duration 180`, seeds 1 to 24. It takes three seconds, and has the real storm's slow joins.

| | Before | After |
|---|---|---|
| Seeds with a p99 over 1 s | 5 | 1 |
| Seeds with a join over 3 s | 6 | 0 |
| The slowest join | 9.6 s | 1.8 s |
| Join events for each join | 1.05 | **1.16** |

Six joins over TCP, with 200 ms between all servers and residents that have replicas. Medians, in ms.

| Join / first message | Before | After |
|---|---|---|
| With a notary | 1,053 / 1,698 | 1,040 / 1,462 |
| Without, and the room's notary is a witness | 1,670 / 2,300 | 1,041 / 1,464 (slowest 1,454 / 1,881) |
| Without, and it is not | 1,662 / 2,290 | 1,071 / 1,503 (slowest 1,479 / 1,921) |

The last two gained more than the one round trip that we had worked out. We did not find out why.

| Storms, p50 / p99 in s | Before | After |
|---|---|---|
| A hundredth of the room, 60 newcomers, seed 77: join | 0.41 / 1.15 | 0.44 / 1.11 |
| … first message with a quorum | 1.10 / 4.43 | 0.64 / 1.20 |
| Standard, seed 9877: join | 0.47 / 1.6 | **0.94 / 3.6** |
| … first message with a quorum | 1.27 / 5.8 | **2.36 / 12.3** |
| … the slowest message after a quorum's return | 4.6 | 1.0 |

The second standard storm ran at a load of 80 to 130 on 32 cores, so it shows overload, and neither that the targets are met nor what
the resolvers save. Its logs showed a fault of ours: once everything took over 300 ms, a join went to twelve helpers and all spare witnesses,
twice. Slowness alone now brings no further helpers, and there are six and one witness at most. That was not measured again.
