# A small excess of misses failed every load

**Found by** an independent, model-run test of the Java API.

**Showed as** 5,700 of 5,700 lookups failed when a 200 ms loader was sent 380 misses a second, and could serve 320.

**Cause.** 256 fetches were sent to 64 threads. The rest waited oldest first, in front of the fetcher's newest-first queue, so every load was late.

**Fix.** A blocking loader states its 64 calls as its concurrency, so misses wait in the fetcher alone: 900 of 5,700 fail, which is the excess. The threads behind it no longer have a queue that fills. There is one for each fetch, in case an asynchronous loader or a source blocks, and room for cancelled loads that ignore their interrupt. A loader's exception also says how its fetch ended, by the JDK's exceptions among its causes.

**Cost.** A backend whose code blocks may hold 256 threads, or `maxFetches`, where it held 64.

**Test.** `LoaderLoadTest`.
