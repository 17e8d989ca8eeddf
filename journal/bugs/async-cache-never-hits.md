# A future in a named manager was never cached

**Found by** an independent, model-run test of Spring apps, after the fixes for [tenants](resolver-tenants-share-cache.md) and [named managers](named-manager-takes-evictions.md).

**Showed.** Each call ran the method, if a plain method used the same cache name.

**Cause.** A stand-in, which keeps no futures, had taken that cache's place.

**Fix.** A cache that holds futures gets no stand-in.

**Cost.** tailblame's cache of that name lasts under 2 s.

**Test.** `OldManagerTest.aFutureStaysCachedInTheManagerThatItsMethodNames`.
