# A group's wildcard was prefetched as a key

**Found by** `CellSimulationTest`.

**Showed as** a fetch of `{g13}*` from the backend.

**Cause.** Prefetching lined up every name in the feed.

**Fix.** It leaves wildcards out.

**Cost.** None.

**Test.** `RefetchTest.aNamedKeyThatNoLookupMayUseIsNotFetched`.
