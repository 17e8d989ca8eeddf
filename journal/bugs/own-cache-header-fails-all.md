# A service that reported its own cache failed every lookup

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** every answer with `X-Redis-Cache: HIT` refused, though none was stale.

**Cause.** Any header whose name ended in `-cache` was read as a proxy's verdict.

**Fix.** Only the four known headers are, as before.

**Cost.** [Hidden caches](known-R3-hidden-cache.md) stay as they were.

**Test.** `ProxyTest.aServiceWithNoProxyIsAskedAsWrittenWhateverItSaysOfCaching`.
