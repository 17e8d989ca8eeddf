# Callers with sync = true loaded one after another

**Found by** an independent, model-run test of the cache annotations.

**Showed.** A 0.2 s query took 9.6 s at the median, and 26.5 s at worst.

**Cause.** Waiters got values only through the store, which an eviction during the load barred.

**Fix.** A load hands its value to each waiter that asked before it began. After two loads that are too old, a waiter runs the method itself. One run then gave 0.31 s and 0.4 s; Caffeine gives 0.10 s and 0.4 s.

**Cost.** Under such evictions, two `sync` loads of a key may overlap.

**Test.** `LoadsTest.synchronizedCallersShareLoadsThatEvictionsOvertake`.
