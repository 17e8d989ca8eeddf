# A cache that only @CachePut named lost its puts

**Found by** a model-run test of plain Spring apps.

**Showed.** A login code that `@CachePut` stored was gone at once, with no error.

**Cause.** Any annotation made a cache a served one, and a served cache takes a put for an eviction.

**Fix.** The app stops at its start until a property says whether that cache holds copies or data of its own.

**Left at first.** A cache that only `@CacheEvict` names, and that the app fills by hand, was still taken to hold copies. So was one that only JCache's `@CachePut`, or a bean that is made late, puts in.

| design | verdict |
| --- | --- |
| Stop at the start for each cache that only evictions name | Not built. It stops a service that only writes, and every app with an eviction that nothing reads. |
| Leave such a cache to its manager | Not built. Other instances would not hear its evictions, and copies would have no bound. |
| Keep each put until it is evicted | Not built. A copy that is read before a write, and put after its eviction, would stay for good. A login code and a copy make the same calls, and the one must stay while the other must go. So no rule serves both, and the app must say. |
| Refuse only a put that follows no miss | Not built. A count of failed logins is a `get` and then a `put`, and would go back to nothing every 2 s. |
| **Refuse any put, unless a cached method fills the cache or a property declares it** | Built, as `KnownCopies`. The check is at the store, so it covers each way to put. A put before the start stops the app. |

**Cost.** An app that fills such a cache by hand with copies now gets an exception, until it sets the property. Each app start scans its beans' annotations once more.

**Tests.** In `CacheableSetupTest`: `aCacheThatOnlyPutsFillMustBeDeclared`, `noPutIsSilentlyLostInACacheThatOnlyEvictionsName`, `aPutThatWouldBeLostAsTheAppStartsStopsIt` and `jCachesPutIsRefusedUnlessOneOfItsResultsFillsTheCache`.
