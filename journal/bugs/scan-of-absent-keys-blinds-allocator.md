# After a scan of millions of absent keys, a backend with few real keys loses all its space

**Found by** an independent, model-run test of the allocator. Its hits fell from 100% to 0.

**Cause.** The scan thins `KeySample`, which widens only when sampled keys fill bytes.

**Open.** No fix has been tried. Age the sample by all filled bytes, and cap nothing while most uses go unsampled.

`KeySampleTest.findsAFewRealKeysAgainAfterAScanOfAbsentOnes` shows the bug, and is expected to fail.
