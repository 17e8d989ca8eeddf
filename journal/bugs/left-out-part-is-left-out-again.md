# A part that had been fetched was left out again

**Found by** an audit, and then a model-run test of full, pooled caches with an optional wait of 0 ms.

**Showed as** 12 to 35 of 60 parts left out again 0.6 s later, and over 20 still on the fifth page.

**Cause.** A full store is offered only one new copy in eight. That held for a lookup that was left out too, though the next page could not wait for the hop either.

**Fix.** The value of a lookup that was left out is always offered. The store may still decline or evict it.

**Cost.** One write to the store for each such lookup.

**Test.** `PageKindsTest.aFullServerKeepsAPartThatWasLeftOutSinceTheNextPageCannotWaitForItEither`.
