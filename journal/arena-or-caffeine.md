# An arena of our own, or Caffeine

## The problem

Caffeine is the best-kept cache in Java, and using it would have saved 2,400 lines. But a server holds 32 GB, must not
pause, and must move gigabytes between backends while it serves. So both were built behind one interface
(`EngineContender` and `CaffeineContender`, commit edbdd1c) and run side by side. Caffeine gets a cache for each backend,
huge pages for its heap, its values in place with no copy, and the common pool's threads for its evictions. It does no
freshness check or attribution. Later figures are in [the store's runs](store-runs.md).

## What decided it

At 32 GB of 2 KB values Caffeine needed 36 GB of live heap and a 58 GB process, and paused for up to 2.4 s under G1.
That is longer than the whole freshness bound. The arena took 32.8 GB and paused for 9 ms. Caffeine also missed a
quarter more on `larkspur`, since its admission ignores size ([eviction](eviction.md)). I did not try Caffeine under ZGC,
which should cure its pauses but not its footprint or its misses.

## Where Caffeine wins

**Large hits through the typed API.** The caller gets a new array, and at 20 KB that copy makes a hit about half as fast as
Caffeine's, which hands out the array it holds. A `ValueSink` that reuses a buffer does not have the problem.

**Many instant misses.** The aim was twice Caffeine's speed with 10% misses. The first quiet run gave 0.56 times. The CPU
profile showed nothing, because the time was spent parked. A wall-clock profile put 64% of a miss in waiting for the
backend's lock, whose holder was itself waiting: every writer evicted from whichever partition had the very cheapest
victim. That capped the store near 350,000 evictions a second on any number of threads. Letting each writer settle for a
near tie, starting with itself (2b5f7f3), brought 1.06 times, together with changes in the engine that landed in the same
quarter of an hour. Over half of what remains is still the wait for a backend's lock, measured on a busy machine.

Caffeine's miss is a hash insert and a queued note, with eviction left to other cores. Ours also takes a place in the
fetch table, is ordered against the feed, and evicts on the caller's thread. Striping each backend's lock and partition by key
would remove most of the waiting. I left it: a server of the reference fleet misses under 4,000 times a second, and the
store already takes a million.

## Wrong guesses

I expected reads that take no lock to be enough for a p99.9 under 1 ms while 4 GB changes hands. It was 5.1 ms with the
move run flat out, and still 2.7 ms with the move spread over 30 s. The store was not the cause. Each fetched value passes
through the heap, and young collections of 3 to 5 ms covered more than a thousandth of the time. Under ZGC the same run gave 0.09 ms.

Huge pages mattered less than I expected: 16.3 against 13.7 million hits a second, in one run of each. Caffeine gained more
from them (5.7 against 4.3), so it has them in every figure.

In that first run the typed API gave 0.72 times Caffeine, against 2.0 and 2.1 in the next two. I believe that its heap
was still growing; later runs fix the heap's size and touch it first.
