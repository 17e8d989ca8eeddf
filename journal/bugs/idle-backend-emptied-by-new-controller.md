# A new controller emptied a backend that had no lookups

**Found by** a review of the allocator, and shown in its model of a fleet.

**Showed as** a backend going from half the cache to 1% in 35 s of having no lookups, under a controller that had inherited nothing. One that had
seen it busy left it alone.

**Cause.** With no lookups seen its miss curve is flat, so no space seemed to be of use to it.

**Fix.** Until a lookup is seen it has no limit but its ceiling, and the cost of the other backends that have shown nothing. The stores then
judge its entries by their own use, as one shared cache would.

**Cost.** None.

**Test.** `MissingNewsTest.aBackendKeepsItsSpaceThroughAnEventWhileItHasNoLookups`.
