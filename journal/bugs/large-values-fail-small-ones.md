# A backend's stalled large values failed its small ones

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** 7% of lookups of 30 KB values failing for lack of room.

**Cause.** [Small bodies](stalled-small-replies-fill-heap.md) were charged to the allowance that the large ones had used up.

**Fix.** They have one of their own.

**Cost.** None.

**Test.** `ManyBackendsTest.aBackendsLargeValuesLeaveRoomForItsSmallOnes`.
