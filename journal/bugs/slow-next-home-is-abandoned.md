# At a slow backend, a cut-off home's keys were fetched by every server

**Found by** an independent, model-run test of the fix of [cut-home-multiplies-fetches](cut-home-multiplies-fetches.md). It was never released.

**Showed as** about 1,600 of 3,960 pages failing on four healthy servers, at a 250 ms backend that had been at 82% of its capacity.

**Cause.** An ask to a key's next home was repeated to its first, which declined again. Each asker then fetched for itself.

**Fix.** The repeat goes to the home that was asked.

**Cost.** If the next home loses that fetch unawares, the asker turns to the backend later than it did.

**Test.** `SickHomeTest.theCellStillFetchesEachKeyOfAHerdOnceAtASlowBackend`.

**Since then** this rule has been [replaced](../miss-path.md). The test stands.
