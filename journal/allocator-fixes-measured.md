# Did the allocator's fixes cost anything?

## Beside 0.7.0

All is simulated. The first build has the fixes of the allocator's measurements. The second also has [the fix for refreshes](bugs/hot-writes-starve-slow-backend.md). Runs that are missing ran out of time.
The generated workloads are from `generate --from 51001 --count 10` and `generate --pooled --from 51101 --count 10`, on seeds 1 to 3. Their ratio is a geometric mean, with 0.005% added to each side.

| windows over / slow pages, %, on seeds 1; 2; 3 | 0.7.0 | first build | second build |
| --- | --- | --- | --- |
| `black-friday`, three zones | 0.0 / 0.005; 0.0 / 0.005; 0.0 / 0.005 | 0.0 / 0.006; 0.0 / 0.005; 0.0 / 0.006 | not run |
| `first-offenders`, unpooled | 0.0 / 0.181; 0.0 / 0.164; 2.8 / 0.163 | 0.0 / 0.165; 2.8 / 0.188; 0.0 / 0.158 | 0.0 / 0.171; 0.0 / 0.167; 2.8 / 0.176 |
| `first-offenders`, pooled | 0.0 / 0.000; 0.0 / 0.001; 0.0 / 0.001 | 0.0 / 0.000; 0.0 / 0.000; 0.0 / 0.001 | 0.0 / 0.000; 0.0 / 0.002; 0.0 / 0.000 |
| `quick-offender`, unpooled | 0.0 / 0.001; 0.0 / 0.000; 0.0 / 0.000 | 0.0 / 0.000; 0.0 / 0.000; 0.0 / 0.000 | 0.0 / 0.000; 0.0 / 0.001; 0.0 / 0.000 |
| `quick-offender`, pooled | 0.0 / 0.000; 0.0 / 0.000; 0.0 / 0.000 | 0.0 / 0.000; 0.0 / 0.000; 0.0 / 0.000 | 0.0 / 0.000; 0.0 / 0.000; 0.0 / 0.000 |
| `wasted-moves`, unpooled | 0.0 / 0.225; 0.0 / 0.224; 0.0 / 0.224 | 0.0 / 0.233; 0.0 / 0.222; 0.0 / 0.225 | 0.0 / 0.224; 0.0 / 0.239; 0.0 / 0.243 |
| `wasted-moves`, pooled | 0.0 / 0.215; 0.0 / 0.215; 0.0 / 0.206 | 0.0 / 0.215; 0.0 / 0.216; 0.0 / 0.207 | 0.0 / 0.216; 0.0 / 0.216; 0.0 / 0.206 |

The first build finished 60 of the 60 generated runs. Its slow pages were 0.96 of 0.7.0's, and 5.5% of its windows were over, against 5.7%. Its largest loss was `generated-51005`, seed 3: from 2.96% slow pages to 3.08%.
The second build finished 60 of the 60 generated runs. Its slow pages were 0.97 of 0.7.0's, and 5.6% of its windows were over, against 5.7%. Its largest loss was `pooled-51106`, seed 1: from 4.34% slow pages to 4.64%.

Single runs move by as much in either direction, so we read this as level. Unpooled `wasted-moves` may have lost a little: two seeds have 7 to 8% more slow pages.

## Passing disturbances

`DisturbanceTest` runs a real store under the allocator. Seven minutes after each of nine disturbances, with or without a new leader, every backend holds within 5% of the cache of what it holds in an undisturbed run. Two of its cases failed before the fixes.

The test's first form asked for that after three minutes, with equally popular keys, and did not pass. After 30 s with no lookups, a backend whose misses cost about what its rival's did stayed near 12% of the cache, against 31%.
The shadow cache moved the same way, so we take that for the store's own inertia. With skewed keys the gap is 9 points after three minutes, and 3 after seven.

Weeks of random input left every number finite on 24 seeds. On 8 of them, another check failed, and it is not in the test: five minutes after a costly backend's keys had become few, it could still hold up to two thirds of the cache.
That was [traced and shortened later](bugs/slow-backend-keeps-unread-keys.md).
