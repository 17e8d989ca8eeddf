# A cache that only @CachePut named lost its puts

**Found by** a model-run test of plain Spring apps.

**Showed.** A login code that `@CachePut` stored was gone at once, with no error.

**Cause.** Any annotation made a cache a served one, and a served cache takes a put for an eviction.

**Fix.** The app stops at its start until a property says whether that cache holds copies or data of its own.

**Left.** A cache that only `@CacheEvict` names, and that the app fills by hand, is still taken to hold copies. Stopping for those too would stop every app that has an eviction which nothing reads.

**Test.** `CacheableSetupTest.aCacheThatOnlyPutsFillMustBeDeclared`.
