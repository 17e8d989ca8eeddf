# Values that were loaded through a native cache stayed stale

**Found by** an independent, model-run test of Spring apps, as a lead.

**Showed.** `getNativeCache().get(key, loader)` gave the same value past the bound. In async mode, `getAsyncCache()` threw.

**Cause.** The native cache's proxy passed lookups to a store that no other instance's eviction reaches. An async cache was imitated as a plain one.

**Fix.** `NativeCaches` empties a store that is used over 0.75 s after it was last emptied, and after any use that was slower than that or in an older transaction. An async cache has a proxy too.

**Tried and failed.** Emptying by `invalidateAll` made a lookup wait for every other key's load. The keys are removed singly.

**Still open.** Caffeine lets a lookup join a load of any age. Only running the app's loader a second time would mend that, and from outside nothing shows whether a lookup has joined one.

**Cost.** A native cache cannot hold data that exists nowhere else, such as counters.

**Test.** `AppLoadersTest.whatTheAppLoadsThroughANativeCacheLastsUnderTwoSeconds` and `anAsyncCacheMayBeCastReadAndEvictedFrom`. `aLookupDoesNotJoinALoadersOldLoad` is expected to fail.
