# With no `--state`, naming a fleet forgets its servers' policies

**Found by** an independent, model-run test of [the default policy file](restart-takes-policy-back.md). A server kept its cache, and went from policy 1 to 0.

**Cause.** The file's name holds a hash of the fleet's name, or of its controllers if it has none. The cache accepts the fleet's former identity, and the policy does not.

**Open.** No fix has been tried. Fall back on the unnamed fleet's file, as the cache does.

**Test.** `CacheMemoryTest.aServerKeepsItsPolicyWhenItsFleetTakesAName` is expected to fail.
