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
