# A backend whose host had an underscore was refused

**Found by** an independent, model-run test of what operators are told.

**Showed as** a server that would not start with `redis://shop_stock:6379`, and said to write what was written.

**Cause.** `URI.getHost` is null for such a name.

**Fix.** The host and port are taken from the URL's authority.

**Cost.** None.

**Test.** `aHostMayHaveAnUnderscore`, in `FaultyConnectionsTest` and `FetchFaultsTest`.
