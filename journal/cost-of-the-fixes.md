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

## At `b5520862`

The same method, with a new seed for each pair. The sixth run, `b5520862` with seed 94013, was cut off by the hour that the machine was lent for. The other five exited with 0, and nothing was wrong or lost.

| Seed | Commit | Verified join, p50 / p99 | First message, p50 / p99 | Delivery, p50 / p99 | Last merge | A resident's MiB | Seconds that the cores waited for their host |
|---|---|---|---|---|---|---|---|
| 94011 | `f13052e7` | 0.48 / 1.11 | 0.71 / 6.0 | 0.72 / 12.7 | 7.7 | 736 | 5 |
| | `b5520862` | 0.74 / 1.94 | 1.03 / 6.5 | 0.88 / 8.7 | 7.4 | 822 | 48 |
| 94012 | `f13052e7` | 0.49 / 0.94 | 0.69 / 5.8 | 0.76 / 8.8 | 6.4 | 787 | 31 |
| | `b5520862` | 0.69 / 1.95 | 0.90 / 7.3 | 1.26 / 12.9 | 8.6 | 762 | 178 |
| 94013 | `f13052e7` | 0.34 / 0.78 | 0.51 / 1.0 | 0.59 / 10.9 | 9.9 | 720 | 12 |

The verified join's median rose by 0.2 to 0.26 s, and its p99 about doubled, so it misses the target of one second. Both newer runs had a more contended host, which may explain a part.
The median's rise is near one long round trip, but no fix was measured by itself.
