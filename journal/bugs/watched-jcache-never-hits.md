# With watch, each @CacheResult read missed and wrote an eviction

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 100 reads ran the method 100 times, and inserted 100 rows.

**Cause.** JCache's put after a miss was taken for the app's write.

**Fix.** JCache's interceptor is wrapped as Spring's own is.

**Cost.** None.

**Test.** `AppSetupsTest.aWatchRenewsJCachesLoadsButNoIdThatItsColumnCannotSpell`.
