# What the fixes after `f13052e7` have cost the storm

The standard storm, seed 61907, on 32 cores with its data in memory. The two commits ran in turn, three times each, as release builds with 16 codegen units.
All six runs exited with 0, and nothing was wrong or lost. Times are seconds, in the order of the runs.

| | `f13052e7` | `f5095f09` |
|---|---|---|
| Verified join, p99 | 1.04, 1.04, 1.02 | 1.09, 1.06, 1.30 |
| First message, p99 | 1.94, 1.79, 1.93 | 2.67, 2.58, 3.22 |
| Delivery, p99 | 7.35, 7.93, 7.74 | 8.47, 13.30, 9.14 |
| Last merge, worst | 10.04, 8.58, 9.32 | 10.08, 9.43, 10.32 |

The last run of `f5095f09` was on a contended host. No fix was measured by itself, so the cause of the slower first message and delivery is unknown.
