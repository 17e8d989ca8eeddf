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

## What it costs

A real surge of large pages at an unbatched source is now found as late as at a batched one. In eight like surges with 48 misses a page, 0.9.0 had 52 to 92% of capacity within the goal, and 76% on average. It also went on refusing up to 14% of lookups after the surge, where the mean is now 0.6%.
`LargePagesTest` has such a surge as an open case.
