# A cache name for each tenant could use up a server's backends

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** It was only a lead there, with 300 names. In the project's test, with 1,100, calls threw.

**Cause.** Each name that a resolver or the app's code made up became a backend.

**Fix.** A resolver's cache belongs to the backend of the annotated name within its own. Past 128 backends, other names share one, each as a part of its own.

**Cost.** Those names also share their evictions and figures.

**Test.** `OldManagerTest.thereMayBeMoreNamesThanAServerHasBackends`.
