# One deleted key turned the nonce off for good

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** stale values from a service's own cache.

**Cause.** The [trial of the nonce](max-age-nonce-breaks-plain-service.md) took a true 404 for a rejection.

**Fix.** The trial is gone. Such a service is still served stale unless `cache_buster` is `always`.

**Cost.** [Hidden caches](known-R3-hidden-cache.md) stay as they were.

**Test.** None, since the code is gone.
