# Where a message's time goes on its way to members

**The problem.** In the storm, a message should reach 99% of the servers in 2 s. On 24 machines it took 3.7 s in the median and 43 s at p99, although
the median resident had it after 0.26 s.

**The decision.** We mended six faults of the feed, and kept its rounds of one second. The target is still missed, because in a heal a member
waits until its feeder has merged, and often its witnesses too.

## How we looked

The storm's records have the time at which each server showed each timed message. We split those by residents, new members and other members, and then read
single members' logs, with `--set log.level=info,roomstate_node::member=debug,roomstate_node::feed=debug`. Outside the heal, the slowest
members have a message after 1.2 to 2 s. That is the way to the feeder, a whole round, and the questions to the witnesses.

| What the logs showed | The cause | Now |
|---|---|---|
| A new member's first update took 1.3 s in the median, and the second followed at once | It fetched the feeder's key only after the update had come, and then each witness's in turn | It fetches the feeder's key beside the feed, and the others together: 0.8 s |
| Packing was a large part of a feeder's work | Members are served in groups as their witnesses answer, and each group's frame was packed anew | A round keeps what it has packed |
| The update that brought a merge was refused | The backlog had arrived last and filled the frame, so the member could not see that the heads descend from its own | A frame that is too large leaves out the events that were sent long ago |
| After one refusal, a member refused every update until the heal was over | Each frame goes on from the one before. And while witnesses hold the other side's bans, no heads are fresh enough for a jump | The member asks for the feed anew. It may jump if it has got no ban since the witnesses' time |
| A round had unmerged events, and few of them came | In a burst each forward extremity is a moment old, and some witness lacks it | The witnesses are asked about the newest ancestors too |
| 22 of 139 members were stale for good, with the right heads | Two residents held events that no other had, and rightly called all heads incomplete. A member goes by the oldest of its signatures | The feeder passes over a witness that dissents from the others |

The last is also a hole: one lying witness could keep every member that named it stale, and so keep its users from sending state events.

The first, second, third and fifth changes were measured together, by one run each of 20 residents and 120 newcomers on one busy machine (`--room-scale 0.03 --duration 100 --seed 3 --without attackers`).
Delivery went from 1.9 s in the median and 9.2 s at p99 to 1.7 s and 4.4 s. The machine's load differed between those runs, so that is a hint and no proof.
The fourth and the sixth have unit tests, and no measurement of their own.

## What is left

- **Witnesses on the other side.** When the heal killed the most popular resident, most members of its side had no witness to spare there. A witness on the other side is in reach at once, but cannot sign
  until it has the backlog. Messages sent 1 s after the heal reached 99% of that side's members in 28 s. They reached those with four witnesses on their own side in 2.5 s.
- **Messages that descend from the other side.** A newcomer that joins through the other side is on its branch, wherever its server stands. Its neighbours see its message only after the merge.
- **A feeder that dies.** The member waits a second, opens another feed and waits for its first update. That is over 2 s, and one dead feeder among fewer than a hundred is more than 1% of the members.

The storm counts the first two against the 2 s, since it takes sides by site. We left that row as strict as it was, and added one without the messages that are sent while residents merge.

With all six changes, the full storm with attackers (`225d420`, 96 machines, seed 3) took 2.9 s in the median and 9.4 s at worst for the 86 timed messages before 230 s. After the heal its residents were overloaded
by merges with ancient parents, and messages took minutes. That run had no logs of members, so we do not know what the seconds before the heal are made of.

## Options that were not built

| Option | Why not |
|---|---|
| Two rounds a second, with different witnesses in turn | It would save 0.5 s. But it doubles the questions and the frames, and a member's cost is mostly for each frame |
| Two feeds at all times | It doubles the traffic, and does nothing for the heal |
| A witness waits a moment for unmerged events that it lacks | Anybody can make it lack one in every round |

## Wrong guesses

- We expected bad first feeders, since a tenth of the residents misbehave. Only 4 of 117 members had one, because a contact recommends residents that it syncs with.
- Fetching every feeder's key early also opened a connection to it. A member that was cut off then had all its residents in back-off, and its first message after the cut got a 503. A test found that.
