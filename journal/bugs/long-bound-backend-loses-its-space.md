# A backend with no feed loses space once in each `max_staleness`

**Found by** an independent, model-run test of the allocator. It fell from 61% of the cache to 30%.

**Cause.** All sampled keys expire together.

**Open.** No fix has been tried. Expire each sampled key by its own age, in the shadow cache too.

`RecorderTest.aValueIsWorthItsSpaceUntilItsOwnBoundHasPassed` shows the bug, and is expected to fail.
