# Handlers that waited for each other still deadlocked

**Found by** an independent, model-run test of the fixes to the Java API. It was never released.

**Showed as** 1,620 pages with neither value nor error, for good, after one stall of 0.4 s. Each page's `handle` waited, through `allOf`, for two lookups that the page had already made.

**Cause.** A backend's threads had a limit, and what the blocked callbacks waited for was in the queue behind them. The [spare threads](allof-in-callbacks-hangs-for-good.md) that should have failed those futures ran the same handlers, and blocked too.

**Fix.** No limit on threads can be safe: completing a future runs whatever depends on it, and any number of callbacks can wait for the last one. So a callback that finds all threads blocked always gets another, and the levels, the spares and their timer are deleted. The bound is kept where work begins, where a refusal blocks nobody. With 512 blocked a backend's futures take no new stages, as before, and with 2,048 its new misses fail.

A stage that was added just as its miss ended slipped past the first of those checks, which made a test fail now and then. It is now refused too.

**Cost.** A backend can have 2,048 threads, and one for each miss that was under way when it got there. At that limit a caller that only waits is refused too. If the system refuses a thread, callbacks queue, and can still wait for each other. Those count as blocked, so the same limits bound the queue.

**Test.** `AppCodeCasesTest.handlersOfFailureThatWaitForAStageQueuedBehindThemAllEnd` and `callbacksThatAllOfAddsTakeNoThreadsPastTheLimitOfMisses`, and `CallbacksTest`.
