# Does the allocator do harm with kinds, fresh reads, zones and disks?

Kinds of page had brought harmful moves that no generated workload could show, since `generate` made none. It now has `--kinds`, `--zones` and `--disks`.

The target has two parts. No workload may have over 1.2 times the slow pages of `shared-lru`, where either has over 0.05%. And the geometric mean of that ratio should be at most 0.5.

## The forty

All are from `generate --pooled --kinds`, and were simulated once at `dd6b0bba`, with run seed 1. Nothing was tuned on them. To save time, we made 30 of each family, and kept the ten with the fewest lookups a second before running any. So they are small workloads.

| seeds from | more flags |
| --- | --- |
| 790001 | None |
| 790101 | `--zones` |
| 790201 | `--zones --lean --one-off` |
| 790301 | `--zones --disks` |

| | result | target |
| --- | --- | --- |
| The worst ratio, among the 26 where either has over 0.05% | 1.14 | 1.2: met |
| The geometric mean of those 26 | 0.41 | 0.5: met |
| That of all forty, with 0.005% added to each side | 0.57 | 0.5: **missed** |
| The plain mean of slow pages | 0.78%, against 1.30% | |
| Fetches, as a geometric mean | 1.10 times as many | |

Fourteen workloads have next to no slow pages under either policy, so they pull the mean of all forty towards 1. No run broke a promise.
The target counts only the first kind. Checkouts did over 1.2 times worse, and had over 0.05% slow, in 790105, 790221 and 790226. Those were not traced.

| seed | slow product pages, % | those of `shared-lru` | slow checkouts of each, % | fetches of each, for 100 lookups |
| --- | --- | --- | --- | --- |
| 790002 | 0.092 | 0.141 | 0.00, 0.00 | 31.5, 30.8 |
| 790003 | 4.531 | 5.236 | 0.00, 0.00 | 10.9, 9.6 |
| 790007 | 0.648 | 1.155 | 0.00, 0.00 | 14.5, 14.1 |
| 790010 | 0.058 | 0.050 | 0.00, 0.01 | 75.1, 73.2 |
| 790011 | 0.003 | 0.005 | 0.00, 0.00 | 26.5, 26.5 |
| 790012 | 0.052 | 0.273 | 0.00, 0.00 | 18.4, 18.5 |
| 790017 | 0.180 | 1.969 | 0.05, 0.37 | 46.4, 31.5 |
| 790018 | 3.630 | 9.040 | 0.61, 2.12 | 12.3, 9.2 |
| 790021 | 0.002 | 0.001 | 0.00, 0.00 | 6.9, 6.5 |
| 790027 | 0.031 | 0.033 | 0.00, 0.00 | 4.1, 3.6 |
| 790105 | 0.005 | 0.056 | 0.06, 0.03 | 14.9, 14.2 |
| 790107 | 0.010 | 0.010 | 0.00, 0.00 | 10.4, 9.6 |
| 790111 | 6.568 | 7.098 | 0.02, 0.05 | 5.1, 4.6 |
| 790116 | 1.425 | 1.966 | 0.00, 0.00 | 12.1, 10.3 |
| 790119 | 0.017 | 0.172 | 0.00, 0.00 | 13.5, 12.6 |
| 790121 | 0.036 | 0.051 | 0.00, 0.00 | 13.6, 13.4 |
| 790126 | 0.727 | 2.062 | 0.35, 0.71 | 12.6, 10.3 |
| 790127 | 0.055 | 0.102 | 0.63, 0.95 | 7.3, 6.5 |
| 790128 | 0.012 | 0.053 | 0.00, 0.00 | 13.2, 9.2 |
| 790129 | 3.512 | 3.548 | 4.88, 4.56 | 8.2, 8.0 |
| 790209 | 1.265 | 2.212 | 0.02, 0.02 | 16.8, 16.0 |
| 790214 | 0.254 | 1.641 | 0.00, 0.00 | 29.2, 26.6 |
| 790215 | 0.005 | 0.008 | 0.00, 0.00 | 4.8, 4.9 |
| 790216 | 0.000 | 0.000 | 0.00, 0.00 | 35.2, 34.4 |
| 790217 | 0.106 | 0.193 | 1.14, 1.32 | 1.8, 1.7 |
| 790218 | 0.021 | 0.011 | 0.00, 0.00 | 19.9, 19.9 |
| 790221 | 1.050 | 2.351 | 0.25, 0.19 | 20.5, 16.5 |
| 790223 | 0.126 | 1.088 | 0.64, 3.18 | 13.5, 12.4 |
| 790226 | 0.002 | 0.001 | 1.69, 0.85 | 9.5, 9.0 |
| 790229 | 0.001 | 0.003 | 0.00, 0.00 | 0.8, 0.6 |
| 790305 | 0.043 | 0.037 | 0.00, 0.00 | 9.4, 9.3 |
| 790307 | 0.072 | 0.235 | 0.00, 0.00 | 44.3, 43.9 |
| 790308 | 0.269 | 0.454 | 0.00, 0.00 | 10.8, 9.4 |
| 790310 | 0.057 | 0.112 | 0.00, 0.00 | 6.0, 6.0 |
| 790311 | 0.000 | 0.001 | 0.00, 0.00 | 50.9, 50.1 |
| 790312 | 1.029 | 0.926 | 0.00, 0.00 | 23.6, 22.0 |
| 790318 | 5.379 | 9.710 | 3.05, 8.21 | 11.0, 7.9 |
| 790319 | 0.007 | 0.000 | 3.98, 3.59 | 31.2, 31.1 |
| 790326 | 0.014 | 0.042 | 0.00, 0.00 | 5.0, 5.0 |
| 790330 | 0.002 | 0.003 | 2.59, 2.59 | 16.8, 15.0 |

## An earlier set

We began with seeds from 780001, of every size, at `4e37fbdd`. It was too slow to finish, and these are all the pairs that ended. Those from 780011 have `--zones`.

| seed | slow product pages, % | those of `shared-lru` | slow checkouts of each, % | fetches of each, for 100 lookups |
| --- | --- | --- | --- | --- |
| 780001 | 0.000 | 0.788 | 0.00, 0.00 | 28.1, 26.4 |
| 780002 | 0.660 | 2.247 | 0.00, 0.00 | 8.4, 8.3 |
| 780003 | 0.082 | 1.269 | 0.20, 0.05 | 25.0, 24.5 |
| 780004 | 11.543 | 8.078 | 0.30, 0.15 | 19.1, 18.4 |
| 780005 | 0.147 | 0.185 | 0.00, 0.00 | 22.0, 22.0 |
| 780006 | 0.002 | 0.889 | 0.00, 0.00 | 9.5, 10.0 |
| 780007 | 0.016 | 0.568 | 0.00, 0.29 | 16.4, 14.7 |
| 780008 | 0.003 | 0.001 | 2.83, 2.83 | 34.9, 34.8 |
| 780009 | 0.467 | 9.213 | 0.00, 0.00 | 31.3, 27.2 |
| 780011 | 0.003 | 0.003 | 0.06, 0.03 | 1.5, 1.5 |
| 780013 | 0.159 | 2.403 | 0.00, 0.00 | 11.4, 8.4 |

**780004 breaks the line, at 1.43 times.** One backend slows tenfold there. The allocator gives it 82% of the cache, which takes it to 94 to 104% busy. Its queue then stands at about 300 ms for 25 s, over the goal of 220 ms but under the deadline, and 70% of pages are slow.
No budget starts, since a budget waits for lookups to fail. Under `shared-lru` lookups do fail, and the pages that are not refused are served in time. So the move is right, and the loss is in the control of overload.
At `dd6b0bba`, which has later changes to that control, it has 5.5% slow pages against 8.2%. That is one run each. The wait for failures is still there, so another seed may well show it again.
