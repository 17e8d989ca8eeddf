# The actuator could not clear a cache by name

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** `DELETE /actuator/caches/prices` gave 400.

**Cause.** The old manager and tailblame's both listed the name.

**Fix.** The endpoint is given only tailblame's manager, under the old one's name.

**Cost.** It edits a private field of the endpoint.

**Test.** `OldManagerTest.theActuatorClearsACacheByItsNameAlone`.
