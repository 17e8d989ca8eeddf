# After a password rotation, evicting writes hung and failed

**Found by** an independent, model-run test of the cache annotations.

**Showed.** A committed write blocked for 30.1 s, and then threw.

**Cause.** The second pool had copied the credentials once.

**Fix.** That pool is deleted, and the queue uses the app's own.

**Cost.** Other instances hear of such an eviction a moment after the call returns.

**Test.** `AppSetupsTest.evictionsUseThePoolsNewPassword`.

At first that test also passed on the old code, whose second pool still held the connection of its start. It now ends every session outside the app's pool. Using that pool alone [was a bug too](busy-pool-holds-evictions.md).
