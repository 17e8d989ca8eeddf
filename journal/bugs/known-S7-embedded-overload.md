# An overloaded embedded server missed its deadlines by seconds

**Found by** the project itself, as a known limit. An independent, model-run test that checked a record of requests showed it on real processes.

**Showed as** 17,108 of 26,492 pages over 600 ms, when an app on one core was offered 8,000 pages of 50 keys a second from up to 2,400 threads. At 2,800 a second, 16,323 of 25,629 were late, and 1,309 were served.

**Cause.** Only a sidecar shed work. Every thread of the app started its misses however far behind the cache was, and then competed for the core with the few threads that end them. About a thousand queued for the pool's lock.

**Fix.** In part. Once over 256 pages wait and the cache's timer has been late for 100 ms, only 16 pages may wait for misses, and the rest fail at once as `OVERLOADED`. Hits are served. The number grows back while the timer is on time. At 2,800 a second, about 2,100 of 42,000 pages were late in each of two runs, and 18,800 and 24,500 were served. At 8,000, 4,040 of 42,232 were late and 1,473 served.

A shed miss now fails on the spot, and `join` makes no stack trace for it. With every miss shed, that took the late pages at 8,000 a second from about 2,700 to 261. A caller that is blocked on a page also fails its overdue misses itself, so it does not wait for the timer's thread.

**Open.** The overload still has late pages. On one core of a busy machine, a prototype of those two steps had 1,419 to 2,561 of about 42,000 at 2,800 a second (four runs; 2,105 without them), and 5,861 of 62,424 at 8,000 (5,630 of 63,179 without). The finished code had 5,900 of 62,733 there, the longest 14.5 s. In three of those runs 300 to 600 were late between the page's opening and its end. The rest waited before the cache saw them, it seems for the app's one thread that accepts connections and starts threads. The same app with no cache, answering at once, had none late at 8,000. With no cache and an ordinary failed future for each key, it had 3,169.

**Tried and failed.** Lifting the limit as soon as the timer was on time let the whole crowd in again: at 2,800 a second, 6,441 pages were late and 2,577 were served.

The sidecar's rule (shed past a wait of 150 ms, and then past 30 ms) was tried in its place, so that there would be one. An app has no queue to time, and each stand-in did worse at 2,800 a second:

| the wait that was timed | late pages |
| --- | --- |
| a task on the timer's thread | 6,923; 8,615 with at most 16 pages waiting |
| the oldest round that is being sent | 2,895 and 5,395; 3,841 with at most 16 |
| how long over 16 threads have been sending | 3,713 and 4,854, with at most 16 |

With limits of 30 and 10 ms the second had 695 to 1,498, but one pause of the collector would then shed a healthy app's misses. So there are still two rules.

**Cost.** Two atomic updates for a page that misses, a timed wait for a caller that blocks, and a timer every 10 ms while over 256 pages wait.

**Test.** `SheddingTest`.

**Since [the gate](../processor-gate.md)** replaced the earlier rules for shedding: 5,306 of 89,993 pages were late at 8,000 a second, beside 5,510 of 77,623 for 0.6.0, in one run each.

**Since the [longer warm-up](../warm-up.md)**: 2,822 of 107,079 pages were late, and 3,775 of 99,919 in a second run. In that run, a thread of the app that only kept a timer was over 150 ms late ten times, and 382 ms at worst. A timer in another process on the core was 19 ms late at worst. The longest page took 11 s, so most of the wait is still before the cache sees the page. About 99% of pages fail at this rate.

**Stack dumps** then showed about 170 of the app's threads queued for the pool's lock, some for seconds. The gate forgets a page after 200 ms, so it let more in. Counting the threads that are sending, however old, thinned that queue.
But the crowd moved to the statistics' locks and the run queue: 5,455 and 6,693 pages were late, against 3,841 and 4,520. It was taken out again. In those runs 1,049 to 1,517 pages were late between their opening and their end,
and a timer in the app was 170 to 442 ms late at worst.

**In 0.7.0**: 6,544 of 87,138 pages were late in one run, the longest taking 15 s, and 7,440 of 95,740 in another. Other work also used the core. A timer in another process there was never 50 ms late.

**Since 0.7.0**, deadlines have [a thread of their own](busy-timer-makes-callbacks-late.md). That alone cannot help a caller that is queued for the pool's lock. So only two more of the app's threads than there are cores may send at once.
The rest leave their misses to the timer's thread, and wait where their deadline can end the wait. `SheddingTest.aCallerDoesNotJoinACrowdThatIsHeldUpInSending` shows it. A page that is left pays for one more thread's waking.

Stack samples of late pages then showed none at the pool's lock, but several at the gate's. Its owner woke the loop, lost its core, and every page waited for it. The gate now has no lock:
`ProcessorGateTest.aThreadThatLosesItsCoreWhileItSendsAProbeHoldsUpNoOtherPage`.

The crowd then moved to the lock of the pages' counts, which had 35 of about 45 samples. Now one page at a time may wait for that lock, and the others leave their counts in a queue: `StripeTest`. That costs each page one more atomic update.

These are single runs at 8,000 pages a second, on a very busy machine. The load came from two cores. The app also timed each page from its opening to its end, and kept a plain timer. From the third run on, it also sampled stacks.

| build | late at the client | the longest | late inside the page | the longest | the plain timer's worst |
| --- | --- | --- | --- | --- | --- |
| Before these changes | 6,194 of 86,218 | 14.2 s | 817 | 9.2 s | 180 ms |
| The thread, and few senders | 4,430 of 82,224 | 13.9 s | 1,322 | 5.9 s | 405 ms |
| The same | 6,394 of 77,934 | 14.1 s | 2,562 | 3.2 s | 308 ms |
| And no lock in the gate | 8,193 of 75,305 | 15.0 s | 3,479 | 6.4 s | 318 ms |
| And no crowd at the counts | 3,979 of 89,267 | 14.3 s | 778 | 2.3 s | 599 ms |

**Still open.** The longest page is shorter, but about as many are late. The 14 s are nearly all spent before a page opens, probably in waiting for the app to accept a connection.
In the last run, few sampled threads were at a lock. Two were at `CallbackQueue`'s, so try that next. Others were making an exception for each overdue miss, which a backend's misses could share.

**Since an app's threads [leave their searches to the peers' loop](../loops.md)**, none waits for the pool's lock to send them. That did not mend it: 3,811 of 70,000 pages were late in one run, the longest taking 15 s.
