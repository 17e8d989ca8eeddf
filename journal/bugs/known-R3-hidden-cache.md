# A cache that hides its hits and ignores the query is not seen

**Found by** a model-run review of the manual's known limits.

**Showed as** 50 of 50 reads stale, with no feed, behind an nginx that keys on the path alone.

**Cause.** A request that differs only in its query or headers gets the cached answer, and any other path is another resource.

**Open.** Such a cache sends the same bytes as a proxy that does not cache, in front of a value that has not changed. With a feed, its answers are refused for their old positions.

A framework's own cache keys on the query, so a nonce would get past it. But its answers are those of a service that has no cache and a value that has not changed, and if that service reads its parameters, a nonce gets a wrong answer from it. Comparing the two answers does not tell them apart: they differ in both.

**Tried and failed.** Sending the nonce from the first request, with `cache_buster: always`, left all 50 reads stale. As a default it would get past only a cache that shows no sign of itself yet keys on the query. Against that, a service that cuts its key from the raw path then answers "not found" for keys that it has, which is a wrong answer where it works today.

Three fainter signs of a cache were also built, and taken out since each harmed sound services: [a `max-age`](max-age-nonce-breaks-plain-service.md), [a repeated `Date`](skewed-service-clocks-fail-lookups.md), and [any header that is named for a cache](own-cache-header-fails-all.md).

**Test.** `UndetectableTest.aCacheThatKeysOnThePathAloneIsPassed` and `aFrameworksOwnCacheIsPassed`, expected to fail.
