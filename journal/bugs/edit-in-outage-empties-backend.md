# An edit during a backend's outage evicted its whole cache

**Found by** an independent, model-run test of the controllers and the allocator.

**Showed as** a failing backend falling from 8.1 MB to 0.2 MB after a comment was added to the fleet file, so that 98% of pages failed and
not 7%.

**Cause.** Each edit rebuilt the allocator from what a successor inherits. That has a miss curve's sums but not its fit, and nothing is
fitted while a backend is down. The flat curve said that space was of no use.

**Fix.** An edit now changes the settings in place. A successor completes an inherited curve from the next report, and one that inherits
nothing learns a first curve even in an outage.

**Cost.** None.

**Test.** `MissingNewsTest.aBackendKeepsItsSpaceThroughAnEventDuringItsOutage`.
