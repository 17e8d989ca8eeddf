# The audit of 0.10.0

These are all the runs of the [audit](../docs/internals/audit.md)'s mixed fleet, and of `scripts/chaos`, on the last builds of 0.10.0. [The trials](trials-of-0.10.0.md) have a page of their own.

**Neither passes.** No run had a wrong or stale value, a lost drop, a policy that went back or a second fetch. What broke is mostly late or refused pages.
No limit, load, timing or seed was changed. One check was [replaced](bugs/audit-judges-minor-page-by-lookup.md), and an independent, model-run review accepted that.

The machine was virtual, with 32 AMD EPYC cores, and had other work on its other cores.

## The mixed fleet

Each run had seed 1 and eight cores, and TLS unless noted. Under the full load those cores were mostly under 8% idle, and 0 to 2% while a process started. *Values* counts the cases of `RIGHT`.

### The final code

All nine parts ran on f5401fe8, as three runs, with nothing else on their cores. The first had `TAILBLAME_WARM_UP=0s`, to save time. Two small fixes landed later, in f27e97bc, and only chaos ran on those.

| parts | faults | values | fetches | broken |
| --- | --- | --- | --- | --- |
| `faults,deploys,restores,stand-ins,crashes,omissions` | 252 | 6,774,436 | 848,713 | `PART_WAIT` 3, `CONTAINED` 96 |
| `episodes` | 81 | 22,959,040 | 2,703,222 | `PART_WAIT` 3, `DEADLINE` 1, `CONTAINED` 192 |
| `hubs,kinds` | 22 | 3,702,259 | 291,533 | `PART_WAIT` 8, `PART_FILLED` 5, `DEADLINE` 12, `CONTAINED` 494 |

That is 33.4 million values through 355 faults. `CONTAINED` broke in 782 of 34.5 million lookups, against 458 for [0.9.0](audit-of-0.9.0.md), whose `hubs` had nine cores. `DEADLINE` broke 13 times, against 77.

### The runs before it

| build | parts | on the same cores | faults | values | broken |
| --- | --- | --- | --- | --- | --- |
| 04561236 | `faults,kinds` | Nothing | 115 | 2,270,458 | `LEFT_OUT` 236, `PART_WAIT` 1, `CONTAINED` 18,452 |
| 04561236 | `episodes` | Builds, and then the next run | 81 | 23,231,964 | `LEFT_OUT` 25, `PART_WAIT` 7, `PACED` 1, `DEADLINE` 3, `CONTAINED` 2,435 |
| 04561236 | `deploys,restores,omissions`, cold | The last run, a build, and chaos | 21 | 139,212 | `PART_WAIT` 1 |
| cba96792, with the second fix below | `stand-ins,crashes`, cold | Chaos, for 3 minutes | 118 | 3,966,475 | `PART_WAIT` 9, `CONTAINED` 35 |
| 11552c9a | `hubs,kinds` | Nothing | 22 | 3,710,500 | `PART_WAIT` 7, `PART_FILLED` 6, `HUB` 2, `DEADLINE` 13, `CONTAINED` 892 |
| 11552c9a, with extra prints | `hubs,kinds`, with no TLS | Nothing | 22 | 3,651,213 | `LEFT_OUT` 1, `PART_WAIT` 7, `PART_FILLED` 8, `HUB` 1, `DEADLINE` 33, `CONTAINED` 1,704 |
| c4f6ebab | `faults` | Nothing | 102 | 1,882,187 | `CONTAINED` 22 |
| c4f6ebab | `deploys` | | | | No verdict. It was stopped after 30 s, to start the final runs. |

They led to two fixes.

- [A late reply from a service's old process failed every fetch for 15 s](bugs/late-poll-ends-new-log.md). That was nearly all of the first run's cases. It needs two replies to cross, so the later runs of `faults` prove less than its test does.
- [A refused minor page did not always say which backend was busy](bugs/late-price-names-no-backend.md).

### Why the lines broke

| line | cause |
| --- | --- |
| `PART_WAIT`, `DEADLINE`, and the timeouts of `CONTAINED` | Most came in the first seconds of the load, or while processes started on the same cores. In `hubs`, five servers start at once and take over a minute. Where we sampled those times, 0 to 3% of the cores was idle, except in the half second in which a load began. So they fit a server that is short of cores, which is a known issue. **No run had more cores, so that is not proved.** |
| `CONTAINED`, for crawlers | Minor pages were refused for a second or so when a service went from 1 ms to 30 ms, and now and then with no fault on full cores. A server cannot tell a small rise from a queue until it has held minor pages back. That is a known issue. A rule that takes no wait under 50 ms for a queue was not tried. |
| `CONTAINED`, after a jam | In the final `episodes`, 12 ordinary pages were refused 3.5 to 4.4 s after a jam had ended, with no core idle. In the earlier run, beside a build, that was hundreds of pages. A server passes its budget only while answers average under 50 ms, and the controller raised it by half each second. Two pages were also refused just after two servers had restarted. |
| `CONTAINED`, beside 15 MB values | Three pages of other backends timed out on the server that was sending them, with 14 to 24% of the cores idle. It was not traced. |
| `PART_FILLED` | [A full store declines a large value that has been read once](bugs/full-store-declines-left-out-part.md). It is open. |
| `HUB` | The busiest port carried 21 to 24% of the bytes, where the line is 25%. Servers drift from a hub that lags, and the cores were full, but that is a guess. The final run kept the line. |
| `PACED`, `LEFT_OUT` | Apart from the first fix's cases, they broke only beside a build, and once as five servers started. |

Two lines that 0.9.0 broke were kept throughout.

- **`ONE_FETCH`** was kept in 8.1 million fetches, 3.8 million of them on the final code. A new reading of the HTTP source found no way to send a key twice. The audit now times its own services, which dated some requests up to 185 ms after noticing them, in runs where its clients stalled for at most 31 and 82 ms. So a service can lag while the clients do not, which was the gap in [the earlier explanation](bugs/second-fetch-in-one-audit.md). The burst did not recur, so it is still an inference.
- **`ENTRIES_KEPT`** was kept in all 216 cases. Its one break in 0.9.0 was not traced.

## Chaos

No run had any violation but late pages. A page is late after 600 ms. The longest that a replaced value was still served was 1,970 ms.

| build | run | cores | checked reads | faults | late pages |
| --- | --- | --- | --- | --- | --- |
| cba96792, with the second fix | `scripts/chaos 1 1` | 8, shared with audits | 12,734,818 | 277 | Pooled: 107, the longest 911 ms. In zones: 100, the longest 823 ms. |
| c4f6ebab | `scripts/chaos 1 1` | 8 | 13,316,366 | 277 | None |
| f27e97bc | `scripts/chaos 1 4` | 6 | 54,886,815 | 943 | **Five runs of twelve failed.** In zones, seeds 1 to 4 had 1, 97, 18 and 3, the longest 698 ms. Seed 4 unpooled had 1, of 610 ms. |
| f27e97bc | Seeds 2 and 3 in zones, and seed 4 unpooled | 8 | 14,352,753 | 216 | None in zones. Seed 4 unpooled had 1 again, of 622 ms. |

The scenarios are made for eight cores, and the runs in zones kept 5.6 to 5.9 of their six busy. The last row is a control with the two missing cores, and does not replace the failures. It shows that the late pages in zones go with the cores. Seed 4's one late page came on eight cores too, from the same server and within 20 ms of the same point in the scenario. So it is probably no matter of cores. It was sent 1.1 s after a paused backend had resumed, during a brief black hole on that backend's links. It was not traced.
