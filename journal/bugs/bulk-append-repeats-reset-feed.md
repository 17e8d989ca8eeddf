# The repeats of a bulk append overflowed the log

**Found by** an independent, model-run test of the fixes to the core and the Java API. It was never released.

**Showed as** 2,000 of 2,000 unchanged entries loaded again after one append of 100,000 keys, which fitted the log.

**Cause.** Keys that were [announced together](spring-bulk-append-not-repeated.md) fell due together, and their repeats pushed the reader's position out of the log as it asked. A Spring transaction also added them twice as it ended.

**Fix.** Repeats may take a quarter of the log at once, and all of it in a second. The rest wait their turn. A transaction whose commit is Spring's own adds them once.

**Tried and failed.** A quarter of the log a second. Past about 2,500 announced keys a second, a key was then repeated too seldom to keep the bound.

**Cost.** A reader that pauses for most of a second during the repeats of a full log is reset.

**Test.** `RepeatsTest.theRepeatsOfAFullLogComeAQuarterAtATimeAndEachEverySecond`.
