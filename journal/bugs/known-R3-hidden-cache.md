# A cache that hides its hits and ignores the query is not seen

**Found by** a model-run review of the manual's known limits.

**Showed as** 50 of 50 reads stale, with no feed, behind an nginx that keys on the path alone.

**Cause.** A request that differs only in its query or headers gets the cached answer, and any other path is another resource.

**Fix.** Three kinds of hidden cache do leave a trace. One inside a framework keeps what has a `max-age` or an `Expires`, so such a value is asked for again with the nonce, and a service that rejects that goes on without. One that keeps the service's `Date` gives a key the same date for over 2 s, which brings the nonce, and then a refusal. One that reports its hits under a name of its own, such as `X-Proxy-Cache`, is now read like the four that were known. The second kind is found out only at a fetch 2 s after the first, so it can still pass the bound once, by up to 2 s.

**Open.** nginx's own writes a new `Date`, and if it keys on `$uri` no other spelling of the path gets past it. It sends the same bytes as a proxy that does not cache, in front of a value that has not changed. With a feed, its answers are refused for their old positions.

**Tried and failed.** Sending the nonce from the first request, with `cache_buster: always`, left all 50 reads stale. As a default it would get past only a cache that shows no sign of itself yet keys on the query. Against that, a service that cuts its key from the raw path then answers "not found" for keys that it has, which is a wrong answer where it works today.

**Cost.** One more fetch, once, for a service that sends a lifetime.

**Test.** `ProxyTest.aFrameworksCacheIsPassedAndAServiceThatRejectsTheNonceIsStillServed` and `aCacheThatHidesItsHitsAndIgnoresTheQueryIsFoundOutByItsDates`. The open part is `UndetectableTest.aCacheThatKeysOnThePathAloneIsPassed`, expected to fail.
