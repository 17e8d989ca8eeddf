# An HTTP backend at 82% of its connections failed pages

**Found by** an independent, model-run test of the fixes to the core and the Java API.

**Showed as** 32 of 1,560 pages failing at a sidecar.

Its cause, fix and test are those of [newest-first-fails-below-capacity](newest-first-fails-below-capacity.md).
