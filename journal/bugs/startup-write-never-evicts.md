# A write during start-up evicted nothing

**Found by** an independent, model-run test of the cache annotations.

**Showed.** 80 of 80 reads on a running instance were old.

**Cause.** Spring's interceptor does nothing until every bean is made, and the early evictions inherited that.

**Fix.** They evaluate annotations themselves, and make the manager at the first evicting call. Triggers are installed last, since any bean may make their tables. If the manager needs the very bean that is writing, the caches are cleared once the app has started.

**Cost.** None.

**Test.** `AppSetupsTest.aWriteAsTheAppStartsCommitsWithItsEviction`.
