# An overloaded embedded server missed its deadlines by seconds

**Found by** the project itself, as a known limit. An independent, model-run test that checked a record of requests showed it on real processes.

**Showed as** 17,108 of 26,492 pages over 600 ms, when an app on one core was offered 8,000 pages of 50 keys a second from up to 2,400 threads. At 2,800 a second, 16,323 of 25,629 were late, and 1,309 were served.

**Cause.** Only a sidecar shed work. Every thread of the app started its misses however far behind the cache was, and then competed for the core with the few threads that end them. About a thousand queued for the pool's lock.

**Fix.** In part. Once over 256 pages wait and the cache's timer has been late for 100 ms, only 16 pages may wait for misses, and the rest fail at once as `OVERLOADED`. Hits are served. The number grows back while the timer is on time. At 2,800 a second, about 2,100 of 42,000 pages were late in each of two runs, and 18,800 and 24,500 were served. At 8,000, 4,040 of 42,232 were late and 1,473 served.

**Open.** The pages that got in before the shedding began still end late. At 8,000 a second the overload does not end: parsing and failing the pages takes the whole core. With every miss shed from the start, and none served, 2,679 of 112,606 were still late, so shedding inside the cache cannot close this. Such an app must limit its own threads.

**Tried and failed.** Lifting the limit as soon as the timer was on time let the whole crowd in again: at 2,800 a second, 6,441 pages were late and 2,577 were served.

**Cost.** Two atomic updates for a page that misses, and a timer every 10 ms while over 256 pages wait.

**Test.** `SheddingTest`. `aMissThatBeganBeforeThatEndsByItsDeadline` is expected to fail.
