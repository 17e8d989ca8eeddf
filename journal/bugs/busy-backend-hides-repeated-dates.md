# The check of dates never fired on a busy backend

**Found by** an independent, model-run test of the fixes to the connectors and the Java API. It was never released.

**Showed as** an old value for 15 s, beside 2,000 misses a second.

**Cause.** Other keys pushed a key's date out of the table.

**Fix.** [The check is gone](skewed-service-clocks-fail-lookups.md). Such a cache is still served stale unless `cache_buster` is `always`.

**Cost.** [Hidden caches](known-R3-hidden-cache.md) stay as they were.

**Test.** None, since the code is gone.
