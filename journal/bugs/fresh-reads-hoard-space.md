# A backend that could never hit held half the cache

**Found by** a model-run test of kinds of page, on real processes.

**Showed as** 47% of the cache held by a backend that only `TB.FRESH` read, and 2.5% of product pages slow. One shared cache had 0.01%.

**Cause.** The miss curve took each repeated fresh read for a miss that space would cure. The kind's claim made those misses dear, and the key's home was told of a use.

**Fix.** A fresh read is counted apart. It is load on its backend, but is in no curve, no kind's claim and no store's count of uses. A full store keeps its value only in place of the key's own entry. The backend now holds 1%, and 0.04% of pages are slow.

We first meant to file fresh reads as changed keys. But a miss's cost is discounted by the part of changed keys, so that would have starved the other lookups of the same backend. It was not built.
Our first version still offered the values to a full store. Beside five fresh reads for each other lookup, a backend then kept 60% of the cache where its other lookups needed 69%.

**Cost.** One more counter in reports. In a full cache, a plain lookup after a fresh read of an uncached key is a miss.

**Tests.** `ScarceSpaceTest.aSlowBackendThatHasOnlyFreshReadsLeavesTheCacheToOtherPages`, and `ClaimsOnSpaceTest`.
