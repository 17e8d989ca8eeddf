# The repeats of a bulk append overflowed the log

**Found by** an independent, model-run test of the fixes to the core and the Java API. It was never released.

**Showed as** 2,000 of 2,000 unchanged entries loaded again after one append of 100,000 keys, which fitted the log.

**Cause.** Keys that were [announced together](spring-bulk-append-not-repeated.md) fell due together, and their repeats pushed the reader's position out of the log as it asked. A Spring transaction also added them twice as it ended.

**Fix.** Repeats may take a quarter of the log each second, and the rest wait their turn. A transaction whose commit is Spring's own adds them once.

**Cost.** Past about 2,500 announced keys a second in the default log, a key is repeated less often than each second, so an unseen commit may be noticed later.

**Test.** `ChangeLogTest.theRepeatsOfALargeAppendComeALittleAtATime`.
