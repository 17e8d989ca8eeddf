# One backend's blocked callbacks delayed another's

**Found by** an independent, model-run test of the fixes to the core and the Java API. It was never released.

**Showed as** 96 of 200 futures of a healthy backend taking over 600 ms, while another's callbacks blocked at 2,000 a second.

**Cause.** All backends shared one queue, which starts one thread at a time. With [no limit on a backend's threads](blocked-handlers-unbounded-threads.md), it fell behind.

**Fix.** Each backend has a queue of its own.

**Cost.** A page whose misses end together in several backends may wake a thread for each.

**Test.** `AppCodeCasesTest.oneBackendsBacklogOfCallbacksIsNotInAnothersWay`.
