# Telling a page from a queue

A server [refused pages at a service that had no queue](bugs/idle-backend-is-priced.md). In virtual time, with pages of 16 to 300 misses and wide or two-peaked latencies, 0.9.0 refused up to 72% of lookups at an unbatched source.
It refused hardly any at a batched source with the same traffic. That pointed at the unit of chance, which was the batch.

## Options

Each row counts chance in bursts. "Idle" is the mean part of lookups refused in 18 runs with no queue. "Surge" is the mean part of the backend's capacity that met the goal, in the first 10 s of 12 surges. Columns give a page's misses.

| | idle: 1 | 48 | 300 | surge: 1 | 16 | 48 |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing more | 0.44% | 0 | 1.92% | 93% | 87% | 62% |
| A step needs another burst | 0.57% | 0 | 0.74% | 93% | 86% | 59% |
| **A step needs a later burst** | 0 | 0 | 0 | 92% | 86% | 59% |
| That, and the means of the wait span whole bursts | 0 | 0 | 0 | 92% | 85% | 54% |

We built the last row first, since a page's first answers do pull the calm latency down. It bought nothing, and made the price slower. It was this:

```diff
--- a/core/src/main/java/io/tailblame/internal/fetch/QueueSigns.java
-    meanNanos += (tookNanos - meanNanos) / Math.min((double) values, CALM_VALUES);
+    double span = Math.max(CALM_VALUES, 4 * burst);
+    meanNanos += (tookNanos - meanNanos) / Math.min((double) values, span);
-              * Math.min(1 / CALM_VALUES, (nowNanos - answeredNanos) / CALM_NANOS);
+              * Math.min(1 / span, (nowNanos - answeredNanos) / CALM_NANOS);
--- a/core/src/main/java/io/tailblame/internal/fetch/FetchWaits.java
-    meanNanos += Math.max(1 / RECENT_VALUES, Math.min(1, news)) * (tookNanos - meanNanos);
+    double weight = Math.max(1 / RECENT_VALUES, Math.min(1, news));
+    meanNanos += (first ? 1 : weight * Math.min(1, RECENT_VALUES / burst)) * (tookNanos - meanNanos);
```

## What we broke

Our sweeps had sources with no limit on connections. With the usual 64, one server and pages of 32 misses, the wait at the service tops out within three pages, and the rest of the queue is in the server.
A model-run test on real processes found that no price then started, and every page timed out, where 0.9.0 served 31% of a possible 32%.

So a queue in the server that outlasts a deadline now stands for the climb, and the calm latency does not rise while fetches wait there. The same run serves 31% again.
In virtual time, with 8 workers and pages of 72, whole pages went from 14% of capacity to 76%. With 16 workers and pages of 48, they fell from 96% to 64%, and we have not found why. Each is one seed.

We also tried adding that queue to the wait which the price follows, as `meanNanos + heldFetches * gapNanos()` in `FetchWaits.seenNanos`.
That cured a surge at 40 workers, where 0.9.0 and this release serve 17% of capacity in whole pages, and it served 97%. But it refused 9 to 22% of large pages at an 80 ms service that had room, so we left it out.

## What it costs

A real surge of large pages at an unbatched source is now found as late as at a batched one. In eight like surges with 48 misses a page, 0.9.0 had 52 to 92% of capacity within the goal, and 76% on average. It also went on refusing up to 14% of lookups after the surge, where the mean is now 0.6%.
`LargePagesTest` has such a surge as an open case.
