# A loader kept the row that it read before a put's commit

**Found by** an independent, model-run test of Spring Boot apps.

**Showed.** 33 of 33 reads were stale on the writer's own instance.

**Cause.** The loading cache got the eviction only before the commit.

**Fix.** It gets it again when the transaction ends.

**Cost.** A transaction keeps one hook for each eviction from a loading cache.

**Test.** `AppLoadersTest.whatALoaderReadsBeforeAnEvictionCommitsIsNotKept`.
