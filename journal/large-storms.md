# The storm on 96 machines, after the dense merge

**The question for a cluster.** On 96 machines the verified join's p99 was 4 to 17 s, and attackers' ancient merges were the cause. Those are cheap now,
but only storms of 16 residents and 160 newcomers have run since, and small runs have hidden a collapse four times. With 96 residents, 3,000 newcomers and attackers:

1. Is any answer wrong, lost or disagreeing?
2. What sets the verified join's p99 over QUIC, with real packets and loss? We suspect the popular witnesses, which 96 feeders may each ask five times a second,
   then the notaries, and then the second join events.

One machine cannot say: 96 residents of the full room need 70 GB of memory and 120 GB of disk, and its simulated network has no QUIC.
96 machines of two cores are what the earlier runs had, so the figures can be compared.

A fourth run asks whether newcomers on default settings still lose true joins in the heal, now that a lack must last to count as an objection.

[The figures](#the-figures) are below, and [later runs](four-thousand-servers.md) had more cores. Each run had another seed, the first three had other machines, and several changes lie between two runs, so
**no change was measured by itself**. What follows says what each removed from the profiles and the counts.

## A rehearsal on four machines found two bugs in name lookups

- No replica reached another. Their names were in `/etc/hosts` with an IPv4 address, and the resolver still waited for a silent name server's word on IPv6.
- Each resident grew by a gigabyte in a room of 43,000 events. Each of its 32 kept resolvers had parsed that file of 1,000 lines for itself.

The file is now read once, and settles the names that it has. The first run avoided both bugs, by addresses and a short file. Later ones had the long file.

## The first run: members crush their witnesses

**Our first suspect was third at best, and the other two played no visible part.** Members did the damage, and the standard storm has too few of them to show it.

| Cause | How we knew | Change |
|---|---|---|
| An event with an old parent opens a gap at every member. Each asked all nine witnesses whether its heads lead to that parent, and each answer walked two million events. | 27% of a popular witness's profile, whose jobs waited 290 ms on average before the heal. | A resident keeps eight sets of ancestors, and walks only from the nearest. In the next run such a witness's room was 10% busy before the heal, against 30 to 60%. |
| A member fetched the `auth_events` of each redaction that cites no power levels, inside its feed. Attackers had sent 1,413, with ten different lists. | Some residents served 260 tiny pages a second. | It remembers which are no power levels. The residents that we looked at then served 14 at most. |
| 87 feeders had up to five rounds a second each. | 100 to 200 answers a second at a popular witness, from one side alone. | Feeders share the rounds of sixteen: 80 to 90 a second. It adds up to 0.6 s to a message's way. |
| Each of a connection's five attempts looked a dead name up anew. | 3,000 sockets at the median resident. | They share a lookup: 1,100. |

We considered a watermark for each event in place of the sets. Dead ends, such as rejected events, break it. The sets need no stored data, and are exact in both directions.

## The second run: handshakes

A member now asked only the three witnesses that had answered first, and the others after 300 ms. That gained little after the heal: a QUIC connection closes after 3.5 idle seconds,
and a new one with its question takes longer than 300 ms. A popular witness got 1,250 packets of QUIC handshakes and 190 TCP connections a second, and answered 50 questions.
Questions about gaps now wait 2 s. In the third run the two most popular machines dropped 21,000 and 22,000 UDP packets, against up to 302,000.

The most popular resident, killed at the heal, had not caught up by the end of either run. Each slice of its pull took 40 ms, and then waited among the requests that it could only refuse.
A room that is not serving now pulls in slices of a second. In the third run it did catch up, but after 377 s.

This run also had 96 newcomers on default settings, and **39 of them withdrew a true join as lost**. An honest notary still lacked the far side's heads, which counted as an objection, and the history then came too slowly.
[That rule was changed](notaries-as-witnesses.md), and in the fourth run none did.

## What failed: believing a page's dates

From `1a019421` to `8952ba57`, a member asked no witness about a page whose events were all dated after its join, or, later, descended from one in its feed. A feeder may send such events anyway, so we took that for harmless.
It was not. A user can send 46,000 messages dated an hour ahead before the member joins. Lying residents then had them shown as news, until the gap was so large that the member emptied its timeline.
`680411fc` took the shortcut out. **The last three runs had it, so today's witnesses get more questions than they did there.**

## What is left

- **Every member still asks about every gap.** That load grows with the members, and anybody can cause it. The witnesses could sign where a frame ends once for each feeder, as they do its heads.
- **After the heal, feeds lag for minutes**, with 512 unmerged events in every question. Members are stale on and off. Each then tries a second feed about every 6 s and asks a witness for residents every 10 s, since any proof resets both back-offs.
- **A join waits for its contacts.** In the third run, 40 of the 60 joins over 4 s had no honest contact outside the four most popular residents.
- **A connection attempt outlives its caller**, so an overloaded witness finishes handshakes that nobody waits for.
- **The machines were full.** Members, the tunnel and the harness left a popular resident half a core or less, and the host took up to half of some machines' time. A resident with a machine of its own was not measured.

## The figures

These have the full room and the full schedule of 3,000 newcomers, with 96 residents and 61 attackers. Each machine has two cores, one resident and 31 newcomers. Round trips are 25 to 230 ms,
0.1% of packets are lost, and packets may be 60,000 bytes. Machines differ in speed by up to a factor of two, their traffic goes through tunnels that use the same cores, and the host took up to half of some machines' time.

    roomstate-lab storm --hosts HOSTS --scale 1 --newcomers 3000 --patience 120 --seed SEED ...      # --one-default-in 30 for 4302 and 4304

Each column is one run, the newest first. Times are in seconds, as p50 / p99. **The newest run misses every target for time, and every run fails the storm's own checks.**

| Commit, seed | `8952ba57`, 4304 | `e685df22`, 4303 | `1a019421`, 4302 | `3faad224`, 4301 | Target |
|---|---|---|---|---|---|
| Wrong states, lost events | 0 | 0 | 0 | 0 | 0 |
| Residents without the final state, of 87 | 0 | 1 | 1 | 2 | 0 |
| Newcomers without it, or that called it stale | 1 | 1 | 60 | 2,734 | 0 |
| Messages that timelines lacked, in all | 0 | 0 | 18,369 | 416 | 0 |
| Users' joins never acknowledged, of 6,666 | 0 | 0 | 1,951 | 2,472 | 0 |
| Joins with an honest contact in reach | 2,627 | 2,465 | 2,653 | 2,628 | |
| **Verified join** | **0.51 / 3.8** | 0.55 / 9.1 | 0.70 / 12 | 0.83 / 31 | p99 1 |
| … before the heal | 0.29 / 1.4 | 0.29 / 1.0 | 0.36 / 4.1 | 0.47 / 2.1 | |
| … the slowest | 44 | 53 | 39 | 208 | |
| First message with a quorum in reach | 0.90 / 6.3 | 1.1 / 11 | 1.3 / 17 | 1.7 / 35 | p99 1.5 |
| … of all, p99 | 17 | 13 | 18 | 34 | |
| After a quorum's return, the longest wait | 4.2 | 6.0 | 5.7 | 2.8: met | 3 |
| A message reaches 99% | 2.5 / 83 | 17 / 88 | 19 / 135 | 67 / 364 | 0.7 / 5 |
| … p99 outside the heal | 34 | 14 | 9.7 | 232 | 2 |
| Live residents have merged both sides, median and last | 25, 122 | 25, 421 | 25, 391 | 30, never | 15 |
| The most popular resident is ready after its restart | 123 | 377 | never | never | |
| A resident's processor time, median | 231 | 241 | 247 | 345 | |
| A resident's memory at worst, in MiB | 1,093 | 1,093 | 1,158 | 1,092 | 650 |
| Newcomers that had become residents | 11 of 277 | 9 of 249 | 6 of 273 | 2 of 256 | |
| On default settings, about 90: verified join | 0.86 / 42 | | 1.1 / 162 | | |
| … true joins that were withdrawn | 0 | | 39 | | 0 |

- The runs ended two minutes after the last arrival, long before the 20 minutes that becoming a resident may take. So nearly all of those newcomers count as unfinished.
- **The first three columns have a shortcut that proved unsafe and is gone.** Members now ask their witnesses more often about gaps, and we have not measured what that costs.
- **The popular residents limit the join.** In the newest run, joins with no honest contact outside the four most popular had a p99 of 12.6 s, and the others 2.5 s.
- The storm has not run with 1,000 residents of the full room.

## A thousand members on one machine

    roomstate-lab storm --room-scale 0.1 --residents 32 --newcomers 1000 --duration 180 --patience 60 --one-resident-in 10000 --set threads=2 --seed 4321

This ran once, at `8952ba57`, beside other work that took the load of 32 cores above 260. So it shows the harness's capacity and an overloaded federation, and nothing about speed.
Each of the six processes with proxies had at most about 9,600 file descriptors. No answer was wrong, nothing was lost, and all servers agreed at the end.
**It failed the storm's checks even so:** 3 newcomers did not finish, 666 of 2,000 users' joins were never acknowledged, and timelines were late. The verified join took 6.5 / 96 s.
