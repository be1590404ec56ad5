# Shared rounds: one lead asks for everybody

**Problem.** Each feeder asked the witnesses about its own heads, so a popular witness's load grew with the federation. With 64 residents whose members named the same five witnesses, the busiest got 87 questions a second.
On 500 machines such witnesses were overloaded for minutes. Caching at the witness saves little, since residents' heads differ: 39 questions a second named 18 different sets.

**Decision.** Feeders agree on the *question*. One witness, the *lead*, asks it, and streams the answers down a tree of feeders. An answer is true whoever chose the question, so nothing that is safe rests on a lead, and there is no election.
[The manual](../docs/protocol/members.md#shared-rounds) has the rules. `protocol::feed::tree` decides, and `node/src/feed/rounds/` drives it.

## Options

| Question | Chosen | What lost, and why |
|---|---|---|
| Who leads? | One lead for each feeder: its members' most wanted witness. Leads ask each other for their followers, and the smaller sends its own on. | A lead for each member needs several streams at each feeder. If feeders asked around themselves, a thousand would knock at each popular witness. An order by hash can be ground. |
| Who comes next? | The lead names its successors in each beat, so all followers try the same one without asking anybody. | If each feeder took its own second choice, each would start a lead. |
| A stalling relay | Two parents that both send everything. A batch counts once, by its number. That doubles a relay's bytes. | A spare parent that sends only beats is cheaper, but each stall then costs a second, and needs a rule for whose fault it is. |
| Leaving a lead | The feeder tries the successor beside it, and leaves only once that has served. Trials get rarer, from 3 to 60 s. | If it left at once, a member whose witnesses are dead would have its feeder wander through all leads. |
| Rounds of two leads at once | The feeder gets one lead's. The other's are only held against the room. | With both, members change between two chains of heads, and each change costs a wish. |
| Wishes | Each ends with the first round that has its base, which every relay sees. | Withdrawing them would double the requests. |
| Costly wishes | The lead takes a base only if fewer than 512 events lie between, or once in two seconds. | Charging the wisher does not protect the witnesses, which walk every base of every round: 174 ms for one that is an hour old. |

## What the model found

`protocol/src/feed/tree/model/` runs 1,000 real trees, leads and feeders, with one member each, among eight sites up to 115 ms apart. An event reaches all residents in 0.3 s. It has no limit on cores or bandwidth, and no signatures.

- **Kept batches looked like censorship.** A new child gets the last second's batches, whose heads are old by then, and it left its new lead for that. The first round of a lead now raises no complaint.
- **Dead children kept their places,** and were given as relays for as long as their connections lasted. After a partition, feeders failed to rejoin their own side's lead again and again. A child now reports every three seconds, or loses its place after seven.
- **Members stampeded.** When a lead withholds its answers, all members try another feeder after 1.8 s, and each feeder asked at once for such a newcomer: 209 questions a second at the busiest witness. One that comes from the lead's recent rounds is now subject to the same lots as an unmet wish, which gave 12.
- **Small leads stayed.** With lists by Zipf's law, six were left ten seconds after the top lead's death, with 18 questions a second, because their followers did not name the large one. A lead with up to 16 followers now also believes a witness that names the lead which it follows. A larger one does not, or one feeder's members could choose the lead for all.

These figures are of one seed, for the five seconds after the trouble begins. A delay is the time until 99% of the members have an event.

| Scene | Questions a second at the busiest witness | Median delay, s | Worst delay, s |
|---|---|---|---|
| Calm, the same five witnesses | 6.2 | 0.62 | 0.62 |
| Calm, nine by Zipf's law | 5.0 | 0.72 | 0.72 |
| A tenth of the answers lost | 6.2 | 0.62 | 0.72 |
| One relay in twelve stalls | 7.8 | 0.62 | 0.65 |
| Half of the relays die | 10.0 | 0.63 | 1.85 |
| The lead dies | 10.2 | 0.64 | 2.38 |
| … with lists by Zipf's law | 23.4 | 0.84 | 2.57 |
| The lead censors | 9.0 | 0.80 | 3.16 |
| The lead withholds its answers | 9.2 | 0.95 | 3.35 |
| A partition | 10.2 | 0.91 | 3.31 |
| Its heal, for ten seconds and without a backlog | 6.7 | 0.70 | 1.18 |

A failing lead took up to 3.96 s in an earlier draft, which had less time to settle. A new lead also gets about 250 requests a second for those five seconds, since each feeder asks it once and is referred.

## A whole federation

`roomstate-lab scale --residents 250 --newcomers 750 --duration 120` has the storm's lists, bursts of joins, liars, outages and heal. Each figure is from one run.

| | Each feeder asks (e31a6fc2) | Shared rounds |
|---|---|---|
| Questions at the busiest witness, those of joins included | 61,586 | 6,861 |
| … of those for members | not counted | 2,852 |
| Requests at the busiest resident | 63,255 | 12,962 |
| How long a member is stale in all, mean and p99 | 0.96 s, 7.3 s | 0.55 s, 6.5 s |

The old column lacks what members then asked about bans and gaps, which the model never had.

With 1,000 residents and 3,000 newcomers in those 120 s, the busiest witness got 25,467 questions in place of 288,351, and members were stale for longer: 2.8 s in the mean in place of 1.9.
Both runs broke one of the model's limits. Before, witnesses lacked the parents of too many joins. Now each resident worked out 36 large merges, where it had been 32, and 35 are allowed.

## What failed on real processes

The first wide storm with shared rounds ran on a machine with a load of 400 to 590, so its times say nothing. But it showed that overload was stable: 64 residents left leads as silent 2,746 times, and got two shared rounds in all.

- A lead waited for a wish before its first round, and a feeder wishes only for heads that some round has reached. A lead with followers now starts at once.
- Feeders gave a lead 1.5 s to reply, and then repeated the work at the next. They now wait for seven, and try the next meanwhile.
- Batches waited for the check of access behind the feed's long jobs, so a busy lead seemed silent. That check now goes ahead of those.

With these, twelve starved residents of an unoptimised build did get shared rounds, but still left leads 191 times in two minutes, and their members stayed stale. So a feeder that has left two or three leads as silent within a minute now has twice or three times the patience.
Only a table test covers that.

On [a quiet machine](the-first-wide-storms.md), one of two storms with 64 residents collapsed after the heal. Feeders put 366 questions a second of their own, since the first lots let 50 feeders ask each second, which is nearly all of 64. An answer cost a witness 15 ms, where the model had 0.5.
The lots now let ten ask, and also cover a member that comes while too few of its witnesses are prompt. The price is that a member which only its feeder's own question can move, because its heads have vanished, waits 100 s in the mean among 1,000 feeders.
The tables above are from before that, and no storm has run with it yet.

## What stays open

- An attacker with many addresses can take the places below a lead.
- A resident knows of 64 others at most. The lots for asking by oneself go by the followers that the lead claims, so a hostile lead can make its followers ask more rarely.
- A lead with 32 witnesses sends each child about 70 KB a second (calculated). A batch has the statement only once, but streams are not filtered by what a child needs, since the lead signs whole batches.
- A lead takes 31 wishes a round. When 1,000 feeders start in the same second, each with heads of its own, they need about 15 s to settle.
