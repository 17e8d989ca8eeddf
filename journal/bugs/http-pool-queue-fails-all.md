# A backend that slowed to 200 ms failed every miss

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** all misses timing out, where the service's 64 connections could carry four fifths of them.

**Cause.** The cache sent 256 fetches, and those with no connection waited oldest first inside the source. Each then took four times the latency.

**Fix.** The HTTP, Redis and PostgreSQL sources state how much their connections carry, so other misses wait in the cache's own queue, newest first. A fifth now fail. The sources also say whether a failure was the key's, an overload, or a backend not reached.

**Cost.** None measured.

**Test.** `OverloadTest` for HTTP, `FetchFaultsTest.missesThatWaitForAConnectionAreServedNewestFirst` for Redis, and `BacklogTest` for PostgreSQL.
