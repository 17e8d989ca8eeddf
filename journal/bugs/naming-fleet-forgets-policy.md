# With no `--state`, naming a fleet forgets its servers' policies

**Found by** an independent, model-run test of [the default policy file](restart-takes-policy-back.md). A server kept its cache, and went from policy 1 to 0.

**Cause.** The file's name holds a hash of the fleet's name, or of its controllers if it has none. The cache accepts the fleet's former identity, and the policy does not.

**Fix.** The file's name holds a hash of the fleet's name and of each controller. A server takes over its own file if the names match. If either has no name, one controller in common is enough.
That also covers a fleet that gives up its name, or that adds or replaces a controller.

Leaving the fleet out of the name would be simpler. But two trial fleets on one machine have the same default ids, and would run each other's policies.

**Cost.** None. A fleet with no name that replaces all its controllers at once counts as another fleet.

**Test.** `CacheMemoryTest.aServerKeepsItsPolicyWhenItsFleetTakesAName` and `aPolicyFollowsItsFleetAndNoOther`.
