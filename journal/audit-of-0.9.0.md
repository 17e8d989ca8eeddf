# The audit of 0.9.0

These are all the runs of the [audit](../docs/internals/audit.md) on the last builds of 0.9.0. **The audit does not pass.** No run had a wrong or stale value.
Each had seed 1, TLS and the warm-up, on a virtual machine of 32 AMD EPYC cores whose load was 30 to 140. No limit, load or timing was changed. One check was [replaced](bugs/audit-takes-stand-in-for-relay.md).

## The released code: 2519b76b

The runs judged 66.8 million values through 1,336 faults. Until 07:04, the whole test suite ran on the same cores. So the first mixed run and ten trials overlapped it, and so did the first two minutes of the second mixed run.

The mixed fleet's nine parts ran as three runs, on eight cores, or nine for the last. Each run so had a cold start of its own.

| parts | start | faults | values judged | broken |
| --- | --- | --- | --- | --- |
| `deploys,restores,crashes,omissions` | 06:42 | 49 | 3,258,179 | `PART_WAIT` 4, `ENTRIES_KEPT` 1, `CONTAINED` 11 |
| `faults,episodes,stand-ins` | 07:02 | 270 | 27,422,998 | `PART_WAIT` 8, `ONE_FETCH` 11, `DEADLINE` 52, `CONTAINED` 205 |
| `hubs,kinds` | 07:27 | 22 | 5,554,021 | `PART_WAIT` 12, `PART_FILLED` 10, `DEADLINE` 25, `CONTAINED` 242 |

The trials ran three at a time on nine cores, and one at a time on five more. Of the 23, seven kept every line, and so did the upgrade from 0.8.0, back, and up again.
The process that only starts a trial had a small heap.

| trial | start | faults | values judged | hit on own server | cost no fetch | broken |
| --- | --- | --- | --- | --- | --- | --- |
| `debezium` | 06:42 | 61 | 1,644,450 | 95.46% | 96.10% | none |
| `outbox` | 06:42 | 65 | 1,611,806 | 95.18% | 95.84% | none |
| `events` | 06:49 | 54 | 1,570,897 | 94.97% | 95.69% | `HITS` 1, `DEADLINE` 16, `NO_SLACK` 35, `CONTAINED` 367 |
| `event-values` | 06:49 | 68 | 1,661,847 | 96.23% | 96.69% | `DEADLINE` 6, `NO_SLACK` 54, `CONTAINED` 2,074 |
| `mysql-binlog` | 06:53 | 50 | 1,079,327 | 95.54% | 96.07% | `NO_SLACK` 3, `CONTAINED` 1 |
| `mariadb-binlog` | 06:57 | 50 | 1,047,203 | 95.46% | 95.91% | `NO_SLACK` 1 |
| `mysql` | 06:58 | 38 | 976,368 | 95.36% | 95.92% | `NO_SLACK` 2, `CONTAINED` 2 |
| `mariadb` | 06:59 | 43 | 943,112 | 95.34% | 95.82% | none |
| `postgres` | 07:02 | 39 | 963,299 | 95.45% | 96.02% | `NO_SLACK` 1 |
| `mysql-primary` | 07:03 | 30 | 790,087 | 95.59% | 95.69% | `NO_SLACK` 1, `CONTAINED` 1 |
| `mariadb-primary` | 07:04 | 28 | 741,878 | 95.50% | 95.92% | `NO_SLACK` 1 |
| `zone-values --upgrade-from 0.8.0` | 07:05 | 51 | 3,734,892 | 99.80% | 99.90% | none |
| `postgres-primary` | 07:07 | 30 | 750,421 | 95.31% | 95.88% | `CONTAINED` 1 |
| `grpc` | 07:08 | 41 | 891,818 | 95.62% | 96.00% | `CONTAINED` 50 |
| `http-batches` | 07:08 | 39 | 908,534 | 95.57% | 95.72% | `NO_SLACK` 1 |
| `no-feed` | 07:10 | 42 | 998,640 | 42.36% | 50.77% | `CONTAINED` 25 |
| `values` | 07:13 | 26 | 702,666 | 96.47% | 96.80% | none |
| `redis-cluster` | 07:13 | 32 | 824,434 | 98.76% | 98.75% | none |
| `immutable` | 07:15 | 26 | 726,737 | 100.00% | 99.99% | none |
| `event-failover` | 07:16 | 5 | 441,799 | 95.26% | 95.95% | none |
| `zones` | 07:17 | 48 | 1,710,536 | 94.14% | 95.88% | `HITS` 1, `NO_SLACK` 1 |
| `zone-values` | 07:17 | 43 | 1,843,063 | 96.09% | 96.71% | `DEADLINE` 16, `NO_SLACK` 50, `CONTAINED` 75 |
| `groups` | 07:18 | 40 | 1,465,130 | 90.05% | 94.64% | `HITS` 1, `DEADLINE` 6, `NO_SLACK` 23, `CONTAINED` 6 |
| `longer-bound` | 07:19 | 46 | 2,526,220 | 94.46% | 96.08% | `HITS` 1, `DEADLINE` 3, `NO_SLACK` 45, `CONTAINED` 5 |

Three zones fetched a new key 1.00 times, and 2.00 or 2.01 times across a split.

Two more runs came last, and are not in those totals. `kinds` alone judged 310,048 values, and kept `PART_FILLED`. It broke `WHOLE_PAGES` once in 2,141 cases, `PRIORITY` once (99.4% of crawlers lost, against 99.6% of product pages), and `DEADLINE` once, in a surge.
`faults --upgrade-from` 0.8.0 was stopped after 14 minutes for want of time, and so has no verdict.

## Why the lines broke

The audit prints only some cases of each line, and these causes come from those.

| line | cause |
| --- | --- |
| `HITS` | One key in twenty is absent, and is [on probation](probation.md) in every trial with a separate feed. That takes about three points from each, so most pass by half a point, and four miss. `groups` had 93.2% before probation. A [wider refresh](late-refresh.md#any-hit-on-a-changed-entry-tried-and-taken-back) won one or two points, but cost slow pages. |
| `DEADLINE`, `NO_SLACK`, `PART_WAIT`, and most of `CONTAINED` | Most cases came as the load began, or while a process was starting on the same cores. Where we sampled those times, under a tenth of the cores was idle. In the second mixed run, nearly all the printed late pages came in two moments when the audit's own process seems to have stalled, once for a measured 788 ms. |
| `CONTAINED`, for crawlers | A minor page is refused whole, so one jammed backend fails its misses at healthy backends too. That is by design, but the line judges each lookup alone, and the error blames the healthy backend. Crawlers were also refused at a backend that had just slowed. |
| `CONTAINED`, in trials | `mysql`, `mysql-binlog` and `no-feed` lost lookups as a replica froze or was cut off, which is a known issue. `mysql-primary` and `postgres-primary` each lost one on a healthy server, just as another was cut off from the database. That was not traced. `grpc` lost its first page. |
| `ONE_FETCH` | Eleven of 2.5 million fetches, in one burst, while a service took 2.3 s. The nine that were printed came from three servers, and the audit's service dated all their earlier fetches within 11 ms. The second fetches came 1.5 to 1.9 s later. So the service probably read the first ones late, where promise 5 assumes 250 ms. **That is not proved**: the audit's clients did not stall then. |
| `PART_FILLED` | **Not found.** A key that was left out was left out again 0.5 s later, in both runs of `hubs,kinds`. It did not happen in `kinds` alone, whose caches start empty. So its home may have evicted it at once. That is a guess. |
| `ENTRIES_KEPT` | **Not found.** Across a deploy, 8 of one server's 50 hot keys of PostgreSQL expired. Peers still had them, so no fetch was made. The check counts an entry as held within a second of its first read, so those copies may never have been renewable. |

## The runs before it

| build | run | values judged | broken |
| --- | --- | --- | --- |
| 3d3c9a76 | `faults,stand-ins` | 5.0 million | `PART_WAIT` 2, `CONTAINED` 919 |
| 3d3c9a76 | `episodes` | 23.3 million | `PART_WAIT` 3, `DEADLINE` 7, `CONTAINED` 2,502, `ADMITTED` 1 |
| With the two fixes below, and the wider refresh | `groups` | 1.3 million | `HITS` (91.89%), `DEADLINE` 60, `NO_SLACK` 259, `CONTAINED` 3,121 |
| The same | `zones`, which hit 95.06% | 1.8 million | `FLEET_FETCH` 1, `DEADLINE` 307, `NO_SLACK` 902, `CONTAINED` 17,941 |
| The same | `hubs,kinds` | 5.1 million | `OPTIONAL` 52, `PART_WAIT` 6, `PART_FILLED` 3, `WHOLE_PAGES` 1, `PRIORITY` 1, `DEADLINE` 42, `CONTAINED` 887 |
| The same | `deploys,crashes` | 2.9 million | `PART_WAIT` 3, `CONTAINED` 7 |
| The same | `restores,omissions` | 0.2 million | none |
| 83a130db | `faults`, upgraded from 0.8.0 | | No verdict. After 12 minutes, another run was started on the same ports by mistake. |

`groups` and `zones` shared eight cores with each other and with two simulations. `FLEET_FETCH` was then 1.37 fetches a key with no fault, probably because homes that wait for a core look silent. Simulations at a low priority also ran beside the next two.
`PRIORITY` broke in a surge over HTTP that checkouts alone nearly filled: crawlers lost 99.3% of their pages, and product pages 99.4%. The released code's `hubs,kinds` kept it by as little. The one case of `WHOLE_PAGES` was a crawler's key that another server fetched 370 ms later.

Those runs led to two fixes.

- [The gate refused even a single crawler](bugs/gate-refuses-a-few-minor-pages.md). `faults`, `episodes` and `stand-ins` had 3,421 cases of `CONTAINED` before, with two cold starts, and 205 after, with one.
- [A priced page was cut in two](bugs/priced-page-is-cut-in-two.md). The released code then broke `WHOLE_PAGES` once in 4,474 cases, at a hot key, which a refused page [still fetches](../docs/overload.md).
