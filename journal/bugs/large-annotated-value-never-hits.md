# An annotated value of over 2 MB was never cached

**Found by** an independent, model-run test of the cache annotations, as a lead.

**Showed.** Each call ran the method, and nothing was logged.

**Cause.** The store refuses a value of that size.

**Fix.** Such a value stays on the heap behind a ticket, as an object that is no plain data does, and the log says so. Those objects outlive their evictions, so they are now held softly.

**Cost.** They take heap outside the capacity, as with Caffeine. One that is seldom read may be collected when the heap is short.

**Test.** `LoadsTest.aValueThatIsTooLargeForTheStoreIsStillCached`.
