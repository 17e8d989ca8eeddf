# With no free connection, a few rollbacks froze the app

**Found by** an independent, model-run test of the cache annotations.

**Showed.** Ten declined checkouts took 30.1 s, and an uncached page 28.1 s.

**Cause.** After a rollback the caller waited for a second pool to log in, while it held one of the app's connections.

**Fix.** The second pool is deleted. One thread sends queued evictions through the app's pool.

**Cost.** Other instances hear of such an eviction a moment after the call returns.

**Test.** `AppSetupsTest.evictionsNeedNoNewConnection`.

At first that test also passed on the old code, whose second pool still held the connection of its start. It now ends every session outside the app's pool. Using that pool alone [was a bug too](busy-pool-holds-evictions.md).
