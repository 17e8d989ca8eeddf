# Event streams put a quick fleet over its goal

**Found by** an independent, model-run check of 0.6.0.

**Showed as** "p99 2.1s" in `status`, while clients waited 12 ms. One request in 30 was an event stream.

**Cause.** An asynchronous request's page was timed until the request ended.

**Fix.** The page is recorded when its stream begins: at the first write of an asynchronous request, or at once for an event stream.
Closing the page there was simpler, but an app that goes on using the page in its stream would have got an exception.

**Cost.** A stream's later lookups take no blame. A long poll cannot be told from a slow page, so it must call `stopTiming` itself.

**Test.** `PageFilterTest.aStreamIsTimedOnlyUntilItBegins`.
