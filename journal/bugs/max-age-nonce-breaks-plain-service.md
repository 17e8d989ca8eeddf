# A service that sent max-age was given the nonce, and answered wrongly

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** every key served as `[]`, from a service that takes its parameters as filters.

**Cause.** A `max-age` was taken as a sign of a cache, and a 200 as proof that the nonce was ignored.

**Fix.** Only a proxy brings the nonce, as before.

**Cost.** [Hidden caches](known-R3-hidden-cache.md) stay as they were.

**Test.** `ProxyTest.aServiceWithNoProxyIsAskedAsWrittenWhateverItSaysOfCaching`.
