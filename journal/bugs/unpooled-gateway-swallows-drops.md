# A gateway that was briefly unpooled swallowed drops

**Found by** an independent, model-run check of clients' records across zones. An edit back to `pool: true` reached one zone first. The other zone kept the values that were dropped meanwhile. It was never released.

**Cause.** The gateway answered for drops of a backend that it did not pool, and never applied them.

**Fix.** A backend hears drops [whether or not it is pooled](pool-edit-revives-drops.md).

**Test.** `PoolEditTest.anUnpooledBackendsDropReachesPeersWithoutItsKey`.

**Cost.** None.
