# The storm with 4,000 servers

## Why the four earlier runs failed their checks

[Those runs](large-storms.md) had 96 machines of two cores and `--patience 120`. The newest failed two checks:

- **272 joins were unfinished.** One newcomer in ten goes on to check the whole history, for which the storm allows 20 minutes by default. The runs allowed two, so they could not have passed.
  The machines were also full: three such newcomers shared half a core, and 11 of 277 finished.
- **One member of 2,776 called its state stale** when the run ended. It had the right one.

## The questions for a cluster

**First run.** Does `c6ed40c2` keep every promise among 4,000 servers, if the machines have four cores and the newcomers ten minutes to finish? Which of the earlier delays remain when the machines are not full?
One machine cannot hold 96 residents and 390 newcomers that become residents, and machines of two cores were 97% busy after the heal.

**Second run.** The first passed. Do the promises and the join's p99 also hold in a mesh of 1,000 residents, each with one core? They need 1.1 TB of memory, so only 1,000 machines can say.
No more than 500 machines were to be had, so we ask the same of 500 residents and 3,500 newcomers, on the newest code. With seven newcomers each, of which several may become residents, a machine needs 8 GB, and so two cores.

## The first run passed

[The results](../docs/results/storm.md#4000-servers) have the figures. The join's p99 fell from 3.8 to 0.97 s, with 30% more newcomers and without the shortcut that had spared the witnesses.
The seed differed too, so the cores were not measured alone. We had planned these changes, and **made none**:

| Suspect | With four cores |
|---|---|
| A join waits for overloaded popular contacts | Two of 3,339 took over 2 s. Both began during the one-way cut, with another newcomer as their first contact. |
| Handshakes at popular witnesses, and attempts that outlive their callers | The two most popular machines dropped 30 UDP packets, apart from the minute in which one's resident was paused. Attempts still outlive their callers. |
| A restarted popular witness needs minutes | It was ready after 19 s, against 123. |

What is left:

- **Questions about ancestry are a popular witness's most frequent request**: 130 to 510 a second after the heal, against 70 to 180 for statements. In the worst minute each took 0.36 s.
  Another 57 a second came after the last event had been sent, and we do not know why.
- **The last leg is most of a message's way.** In the median, 99% of the residents have it after 0.49 s, and the members 1.2 s later. Among so many residents a feeder has only 1.25 rounds a second.
- **The heal** takes 12 s at the median resident, and 28 s at the last.

## The second run failed

**We had concluded from the first that full machines explain the popular witnesses' troubles. That was too quick.** Here a machine had seven newcomers in place of 41, and the troubles were back.
The code, the seed, the cores and the number of residents all differed, so we cannot divide the blame. In each half minute of the first two, the join's p99 was under 1 s.

- **Feeders' questions grow with the residents.** A feeder's rounds stop slowing at 64 residents. Before the heal, the two most popular witnesses answered 150 to 280 questions a second, against 80 in the first run.
- **They had less than a core.** After the heal the second one's process got 62 to 80% of one. Its tunnel took a third of a core and the host a quarter. The two machines dropped 96,000 and 183,000 UDP packets.
- **The second one fell behind for four minutes.** Its room ran 800 to 2,100 jobs a second and was 70 to 80% busy. It refused most questions and joins.
- **The first needed 295 s after its restart.** Meanwhile it refused up to 970 users' joins a second, which the storm repeats every 250 ms, and 210 questions.

So the three suspects above stay open for a popular witness on a small machine. We did not learn why one machine was lost, and did nothing about [new servers a second](one-core.md).
