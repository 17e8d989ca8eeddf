# Full links

## The problem

A server that was offered a quarter more than its link carried served a sixth of what the link could carry. The link's queue outlasted its patience, so it called every peer silent, and asked the next home and then the backend, while the first answers were still crossing the link. Only fetches were ever refused.

The simulator had shown none of this. Its links carried 1 GB a second, fetched values did not use them, and code took no time.

## What was chosen

[Traffic between peers](../docs/internals/flow.md) describes it. The server that asks measures its own link's queue, by Little's law, and lets a page in only while that queue is under 60 ms. Nothing changes on the wire, so it works beside 0.9.0.

Real processes, four servers on four cores, with `tc tbf` at 100 Mbit/s into one of them. Pages have ten values of 8 KB unless the row says otherwise. Each row is one run. Served pages can pass what the link carries, since some of their keys are at home on that server.

| offered | the link carries, pages a second | served before | served now | bypasses a second, now | served pages over 150 ms, whole fleet |
| --- | --- | --- | --- | --- | --- |
| 1.25 times | 147 | 24, with 1,629 bypasses a second | 141 | 118 | 35% |
| 1.25 times, once patience under a limit had a floor of 120 ms | 147 | | 155 | 12 | 11% |
| 4 times, with no floor | 147 | | 150 | 70 | 17% |
| 2 times, with a switch queue of 5 ms | 147 | | 142 | 96 | 27% |
| 4 times, one value of 200 KB | 59 | | 72 | 0 | 0.2% |
| 2 times, one value of 1 MB | 12 | | 13 | 0 | 0 |

Every failure was `OVERLOADED`, and none a timeout. Once the load fell to 0.8 of the link, at most 13 more pages were refused, all in the first second.

In simulation, eight servers all have narrow links, and 1,000 pages a second each read ten values of 16 KB. A server needs 19.4 MB a second. The figures are pages a second within the goal.

| `--link` | the links carry | before | now |
| --- | --- | --- | --- |
| `16MB` | 830 | 84 | 701 |
| `10MB` | 519 | 24 | 432 |
| `5MB` | 260 | 31 | 188 |

At the usual capacity, no simulated run met a limit. These are seed 1, before and after, though other changes of the same release lie between.

| scenario | slow pages | windows over the goal |
| --- | --- | --- |
| `lean-sale`, `lean-zone-loss`, `lean-cut`, `lean-repricing`, `lean-relays`, `flash-big-value`, `true-size` (40 s of warm-up) | 0, and 0 | 0, and 0 |
| `lean-few-feeds` | 0.063%, and 0.073% | 0, and 0 |
| `lean-split` | 4.6%, and 4.5% | 6 of 12, and 6 |
| `lean-crash` | 14.0%, and 14.1% | 5 of 12, and 5 |
| `lean-dark` | 35.3%, and 34.9% | 10 of 12, and 11 |

## What each part gains by itself

| part | shown by | without it | with it |
| --- | --- | --- | --- |
| Shared asks | One new key of 500 KB, on four servers | 73 MB, 8 fetches for 5 keys, 100 failed pages | 1.5 MB, 5 fetches, none failed |
| The queue's excuse and the limit | The tables above | | |
| One budget for backlogs | `BacklogsTest`, a thousand stuck peers | 16 MB for each | 128 MB in all |
| The budget of repeats | `RepeatBudgetTest`, a peer that is late again and again | Every page is sought twice | It stops after about 1,000 values |

The budget of repeats and the window for pulls have not been measured alone on real processes.
A usual ask pays one read and one write in a table of 16 KB, and a few additions. The queue is sampled on the timer that already watched for silent peers. That cost has not been timed.

## Telling a full link from slow peers

The first design [refused pages when peers were only slow or far](bugs/slow-peers-pass-for-a-full-link.md). A queue on a link has a mark that no other delay has: the link delivers without a break, at one rate. So delay that is seen in a lull is put down to something else.

The hard case is a fleet whose links are all full both ways. A server's asks then wait behind its own answers, and what arrives has lulls. These are pages a second within the goal, for eight simulated servers whose load leaps from 100 to 1,000 pages a second, over the 10 s that begin 1 s later. Each page has ten of 2,400 values of 16 KB. Seeds differ by up to a quarter at `10MB`.

| design | seeds | `16MB` | `10MB` | `5MB` |
| --- | --- | --- | --- | --- |
| No test for lulls | 4 | 847 | 468 | 254 |
| Every lull counts | 2 | 650 | 455 | 64 |
| The same, but no limit is lifted | 2 | 755 | 434 | 210 |
| No lull counts under a limit while the way out is busy | 2 | 785 | 494 | 234 |
| Nor for 3 s after the limit (kept) | 4 | 807 | 467 | 247 |
| Nor at any time | 2 | 830 | 468 | 249 |

With every lull counted, each one excused the queue of the moment, so the queues grew step by step. The last design was left out because a busy server's way out is nearly always busy, so slow peers could start a limit again. The kept one starts its limit later than one with no test, which is what it costs.

On real processes with one narrow link, the kept design serves 157 pages a second at 1.25 times, and 72 at 4 times with values of 200 KB, as before. Each is one run. The refusals on loopback did not show again with either design, so only the simulated fits and starts bear that fix out.

Peers that work through a growing queue at a steady pace answer with no lull. [Replies now have a clock](one-way-delays.md) for that. A delay on the way back that grows smoothly by over 120 ms still starts a limit, until its trial lifts it.

## Where the target is missed

**When every server's link is full both ways, a fleet serves 80% of the links' nominal speed,** where the target is 85%. That was four real servers at 1.25 and at 3 times, in two runs each. A saturated link gives 95 of its 100 Mbit/s. In one run the four servers received 94, 90, 95 and 37 Mbit/s, and sent 73, 75, 75 and 93.

So one server starved, which has [since been mended in part](one-way-delays.md). In `FullLinkTest`, the four served 139, 388, 394 and 390 pages. Its asks queue behind its own answers on its way out, and refusing its own pages does not shorten that queue. It asks for less, which leaves its peers' links the room to ask it for more. Two cures were tried, while other work shared the cores:

| design | served, of nominal | served pages over 150 ms |
| --- | --- | --- |
| A queue of 60 ms, by the present rate (kept) | 79 to 80% | 0.1 to 7% |
| A queue of 90 ms | 79 to 83% | 30 to 36% |
| Half of the window by the best rate of late, as in FAST TCP | 83 to 84% | 7 to 12% |

Neither serves clearly more pages within the goal. The third is the patch below. A real cure must let a home whose way out is full slow its askers, or send its own asks first. A server cannot see a queue in the kernel or the switch, so that would take `TCP_NOTSENT_LOWAT` or a mark in replies.

**A tenth to a third of the served pages can miss the goal** on real TCP with small values. A trace showed the whole queue moving to one peer's socket for 300 ms, while the other peers answered in 5 ms. The link stayed full throughout. The congestion control was BBR.

**The first 100 ms of a sudden overload are let in whole.** At 4 times the link, that is a queue of 350 ms, once. A limit that began sooner would refuse bursts that the link soon carries.

## Rejected on paper

- **A fixed limit on the bytes asked.** 750 KB is 60 ms at 100 Mbit/s, and a quarter of a millisecond at 25 Gbit/s.
- **Refusing at the processor's gate.** A sidecar's pages queue at a shut gate, whether or not they would miss. A full link should cost a page that only hits nothing.
- **Coalescing at the home.** The home could send one copy to each peer when its fetch ends. But a large hit is on its way for milliseconds too, and only the asker knows that it is still waiting.
- **Charging each bypass when it is made.** A lost zone would then empty the bucket just when bypasses are needed. Charging the duplicate when it arrives makes every needed bypass free.
- **One bucket in place of the retries' tickets.** A failed retry wastes one backend's fetch, and no bytes. One broken backend should not make a server wait longer for silent peers, so the tickets stay, and a retry for an overdue peer needs both.

## Wrong guesses

- **The first simulated narrow links made the old code look better than the new:** 933 good pages a second against 207. The old code had left its peers for the backend, with 30 times the fetches, and fetched values did not use the link. Now they do. The same holds on real machines whose peers' network is narrow while their backends' is not: such a server now refuses pages that its backends could have served.
- **One median of all round trips.** Two thirds of a server's asks can cross zones, so a slow link between zones would have passed for its own. Each distance now has its own median, and the smaller counts.
- **A miss could follow any ask whose need was stricter.** With fetches of over a second and no feed, the home declined the first miss as too late, and took with it a follower that its fetch would have served. `SlowBackendTest` lost one lookup in two of its cases.
- **A follower needed no counting.** Homes count the asks that save a fetch, and the controller skips hops by that count. Followers never reach a home, so a herd made its hop look useless. The asker now counts them, as `ReachTest` demands.
- **An overdue retry was harmless under a limit.** At the start of an overload, 18 lookups were fetched again though their answers were next in the queue.

## The patch that shares a full link more evenly

```diff
diff --git a/core/src/main/java/io/tailblame/internal/peer/Inflow.java b/core/src/main/java/io/tailblame/internal/peer/Inflow.java
index bac23386..970b1681 100644
--- a/core/src/main/java/io/tailblame/internal/peer/Inflow.java
+++ b/core/src/main/java/io/tailblame/internal/peer/Inflow.java
@@ -40,4 +40,7 @@ final class Inflow {
   private static final int LATENESSES_A_TRIP = 8;
 
+  /** A link that has truly slowed then has a queue of at most twice the target. */
+  private static final int MOST_CLAIMED = 3;
+
   private static final double ROOM_A_RANK = 1.5;
   private static final int MOST_RANKS = 2;
@@ -81,4 +84,5 @@ final class Inflow {
 
   private double lastLimitBytes;
+  private double bestBytesANano;
 
   /** What is owed, over the limit. */
@@ -177,9 +181,10 @@ final class Inflow {
     stoodNanos = stands ? stoodNanos + Math.min(sinceNanos, SAMPLE_NANOS) : 0;
     if (stoodNanos >= STANDING_NANOS && (isLimited(nowNanos) || queueNanos > 2 * targetNanos)) {
+      bestBytesANano = isNarrow(nowNanos) ? bestBytesANano : 0;
       limitedUntilNanos = nowNanos + LIMIT_LASTS_NANOS;
       warn(bytesANano, nowNanos);
     }
     if (isLimited(nowNanos)) {
-      limitBytes = bytesANano * targetNanos;
+      limitBytes = claimedRate(bytesANano, sinceNanos) * targetNanos;
       lastLimitBytes = limitBytes;
       owe(0, nowNanos);
@@ -189,4 +194,15 @@ final class Inflow {
   }
 
+  /**
+   * Returns the mean of the rate and the best rate of late. A server's asks also queue behind its
+   * own answers to peers, which refusing its pages does not shorten. By the rate alone it would ask
+   * for less and less, and leave its peers the room to keep that queue long.
+   */
+  private double claimedRate(double bytesANano, long sinceNanos) {
+    double fadedBytesANano = bestBytesANano * MEMORY_NANOS / (MEMORY_NANOS + sinceNanos);
+    bestBytesANano = Math.max(bytesANano, fadedBytesANano);
+    return (bytesANano + Math.min(bestBytesANano, MOST_CLAIMED * bytesANano)) / 2;
+  }
+
   private void measureRate(long nowNanos) {
     long nanos = nowNanos - sampledNanos;
diff --git a/core/src/main/java/io/tailblame/internal/peer/RollCall.java b/core/src/main/java/io/tailblame/internal/peer/RollCall.java
index 89f18dd0..237aec93 100644
--- a/core/src/main/java/io/tailblame/internal/peer/RollCall.java
+++ b/core/src/main/java/io/tailblame/internal/peer/RollCall.java
@@ -44,5 +44,7 @@ final class RollCall {
   private static final long FAREWELL = 2;
 
-  /** A longer roll would cost too much to send to every peer, so its server is let go as if lost. */
+  /**
+   * A longer roll would cost too much to send to every peer, so its server is let go as if lost.
+   */
   private static final int MOST_NAMES_IN_FAREWELL = 256;
 
```
