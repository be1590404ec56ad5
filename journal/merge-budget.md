# One queue for far events, and a budget for building on them

**Problem.** In the full room's storm, members lacked 523 acknowledged joins for three minutes, in about every other run of seed 8100. A resident had restarted, and had pulled an
attacker's ancient merge while it caught up. A room that was catching up held nothing back, so it built on that merge. All others held the merge back with its descendants, for a minute
for each such merge, and with it every event of that honest resident.

The cause behind that was the price of 6 s for one ancient merge. To live with it, a server had two lanes of background threads, rests for each origin, a rank with four parts,
sponsors, debts by maker, hidden work, an hourly lottery for ancient branches, a wait for other servers' merges, and an exception from the 30 seconds for what looked like a slow heal.

**Decision.** With merges at 20 to 350 ms, that is replaced by [rules 10 to 15](../docs/protocol/present-state.md#far-events): one queue in the room's own thread, origins in turn, and
a merge budget that is the same for a room that is catching up. An ancient merge is built on at once, like any other. Only what one origin makes beyond its budget is left out of `prev_events`.

## Why something is still left out

The aim was to leave out nothing. These options were reasoned through, and not run:

| Option | Why not |
|---|---|
| Build on all that has resolved, and only charge the deliverer | Each address may use 40% of a core at each resident. If it gives each resident other merges, everybody needs all of them before anybody's next event: 6 cores at 16 residents |
| Admit far events slowly, and build on all that is admitted | What an honest resident has built on must come in at full speed, and a hostile server that we fetch from looks just like that resident |
| Cite one far extremity in each interval | One extremity can stand on a thousand merges. The count has to go by ancestry, which is what excluding descendants does |
| One budget for the whole room | An attacker who uses it up has the merge of a heal excluded. Each resident would then make its own, and follow nobody |
| Release excluded merges one by one, in the order of arrival | Each resident has another order, so each builds on merges that the others still exclude, and the gap grows while the attack lasts |
| A budget for each origin, and nothing else | Each resident builds on the burst that it was given, and excludes the others' events for building on theirs. That is the first problem again, so rule 14 lets a builder pay |

The budget counts events and hashed leaves, and not time. Residents on machines of different speed then exclude the same, and tests do not depend on speed.
A merge that is cheap here only because it is like an earlier one counts all the same.

## What replaced what

| Was | Is |
|---|---|
| Two lanes on other threads, with rests and ranks | One queue, in turns |
| Sponsors, who paid for a debtor's waiting event | A waiting event does not wait for a budget. What may wait is bounded when it is delivered |
| Hidden work, counted for ten minutes | Unacknowledged far events are dropped once their deliverer has been silent for 8 s |
| A pull postponed merges, or waited for them if the room was behind | A pull always waits for the turn |
| Ancient branches waited up to an hour for a lottery | They lag like any other, and a dummy event merges them |
| A witness took one ancient question in 20 s, and gave feeds a quarter of its time | All questions about far states share one turn. Feeds keep their quarter, and questions about old states have a quarter of their own |
| No merge was due during what looked like a slow heal, for two minutes | Nothing delays a ban beyond 29 s |
| Our merges waited for other servers' | Only dummy events do, and not for a supply, which had kept lagging branches unmerged for ever |

## Wrong guesses

- Making and building first shared one account, with building at a quarter of the price. A relay that had built on an attacker's supply then could not pay for a merge of its own.
- Cheap merges seemed to make it needless to wait for other servers' merges, and `scale` passed without that. Then the storm (seed 8100) ran on a machine with a load of 200 to 290, where each resident got 0.14 of a core.
  It collapsed: in 430 s the residents sent 125 dummy events, each of which every other had to work out, and no two ended with the same extremities. So a dummy event waits while the queue holds another origin's event.
  The old rules were not run under that load.
- Our own dummy events were not counted at first. But a crowd of lagging extremities, each too near to be far, makes an honest resident send five large merges a second, and the others would then
  have excluded its events. So it keeps within the budget itself.
- One turn for all questions seemed to be limit enough. But a feed's merge of 512 to 8,000 entries is not far, and so had none. And a newcomer's question waited behind those
  of up to 256 addresses about old states. Both were found by reading: in a room of 220,000 events, a flood from eight addresses delayed no message by more than 280 ms even so.
- A room that is catching up was to give turns to everybody, since turns are fair. But then each hostile address prolongs the catching up, so pushed events wait until it has ended.

## What it costs

- A stray event on an ancient parent is merged within seconds, where it took up to an hour. If that is a state reset, the chosen parents show it sooner. The current state always showed it at once.
- A hostile address gets 16 far events built on at once, and 64 more by a second name. Before, it got 3 s of large merges, and no ancient one.
- Enough hostile addresses can still make residents exclude each other's events until the attack has been over for a minute. Closing that takes a few known servers that alone make far merges.
